// The table columns and the filter that emissions, alerts and incidents share.

import { createBadge, createLink } from "./dom.js";
import { formatDuration, formatEdges, formatMegahertz, formatTime } from "./format.js";
import { formatEdgeFields } from "./forms.js";

export const FREQUENCY_COLUMNS = {
  ">Centre MHz": (item) =>
    item.hop_channel_count ? formatEdges(item) : formatMegahertz((item.low_hz + item.high_hz) / 2),
  ">Bandwidth kHz": (item) => ((item.high_hz - item.low_hz) / 1e3).toFixed(1),
};

export const EXTENT_COLUMNS = {
  "End (UTC)": (item) =>
    item.ongoing ? createBadge("active", "ongoing") : formatTime(item.end_time),
  ">Duration": (item) => formatDuration(1000 * item.duration_s),
  ...FREQUENCY_COLUMNS,
  ">Peak score σ": (item) => item.peak_score.toFixed(1),
};

export const createRegionField = ({ regions }) => ({
  name: "region",
  label: "Strongest in region",
  options: [["", "any"], ...regions.names.map((region) => [region, region])],
});

/** Return a badge for each caveat of an emission, an alert or an incident. */
export const listCaveatBadges = (item) => [
  item.recovered && createBadge("recovered"),
  item.unproven_time && createBadge("unproven_time"),
  item.actions && item.outside_licence_area && createBadge("new", "outside licence area"),
  item.single_receiver && createBadge("unknown", "rests on one receiver"),
  item.start_uncertain && createBadge("unknown", "may start earlier"),
  item.end_uncertain && !item.ongoing && createBadge("unknown", "may end later"),
  // A list has an item's `origin` only if the region filter kept it for lack of levels.
  item.origin?.region === null && createBadge("unknown", "region unknown"),
];

export const createOriginLink = ({ start_time, end_time, ...edges }) =>
  createLink(
    "locate",
    { from: formatTime(start_time), to: formatTime(end_time), ...formatEdgeFields(edges) },
    "Locate",
  );

// One frame's map: its channels and scores, contributors and exclusions.

import {
  createBadge,
  createElement,
  createLink,
  createMetric,
  createMetrics,
  createTable,
} from "./dom.js";
import { countIds, formatCount, formatRanges, formatTime } from "./format.js";
import { describeDetectionLimit } from "./observation.js";
import { isResolved } from "./waterfall-data.js";

const MAX_ROW_COUNT = 48;

const STATUS_NOTES = {
  covariance: "A dense band: the status is saturated, and the covariance method has resolved it.",
  saturated: "More is on the air than this map lists, so no unlisted channel is known to be idle.",
  insufficient: "Under 60% of the roster contributed, so nothing is known about this frame.",
};

export function renderMap({ band, regions }, map, selectedChannel, view) {
  const state = map.method === "covariance" ? map.method : map.status;
  const uncovered = map.channels ? regions.listUncovered(map) : [];
  const exclusions = Object.entries(map.excluded);
  const contributorCount = countIds(map.contributors);
  const rosterSize = exclusions.reduce((sum, [, ids]) => sum + countIds(ids), contributorCount);
  const receiverRows = [["contributing", map.contributors], ...exclusions].map(([state, ids]) => [
    createBadge(state),
    countIds(ids),
    createElement("span.text", {}, formatRanges(ids)),
  ]);
  return [
    createElement("div.value", {}, createBadge(state), " ", formatTime(map.time)),
    state in STATUS_NOTES ? createElement("p.muted", {}, STATUS_NOTES[state]) : "",
    "log_frame" in map &&
      createElement(
        "p.muted",
        {},
        `Recovered after an outage, at ${formatTime(band.getTime(map.log_frame))}.`,
      ),
    map.unproven_contributors?.length > 0 &&
      createElement(
        "p.warning",
        {},
        `It rests on unproven time labels, from receivers ${formatRanges(map.unproven_contributors)}.`,
      ),
    uncovered.length &&
      createElement("p.warning", {}, `Regions not covered: ${uncovered.join(", ")}.`),
    createMetrics(
      createMetric("Frame", map.frame),
      createMetric("Receivers", `${contributorCount}/${rosterSize}`),
      createMetric("Iterations", map.iterations),
    ),
    createElement("h2", {}, "Occupied channels"),
    ...renderChannels(band, map, selectedChannel, view, isResolved(map) && !uncovered.length),
    map.single_receiver_channels?.length > 0 &&
      createElement("p.warning", {}, "* Rests on one receiver, so it can be a spur of that radio."),
    isResolved(map) && createElement("p.muted", {}, describeDetectionLimit(map.detection_limit_db)),
    createElement("h2", {}, "Receivers"),
    createElement(
      "div",
      { key: "receivers" },
      createTable(["State", ">Count", "Receiver ids"], receiverRows),
    ),
    createElement("h2", {}, "Record hash"),
    createElement("div.hash", {}, map.hash),
  ];
}

function renderChannels(band, map, selectedChannel, view, isComplete) {
  const channels = map.channels ?? [];
  const isDense = channels.length > MAX_ROW_COUNT;
  const isInView = (channel) => channel + 1 > view.lowChannel && channel < view.highChannel;
  const indexes = [...channels.keys()].filter((index) => !isDense || isInView(channels[index]));
  const isGrouped = indexes.length > MAX_ROW_COUNT;
  const groups = isGrouped ? groupAdjacent(channels, indexes) : indexes.map((index) => [index]);
  const isSelected = (group) => group.some((index) => channels[index] === selectedChannel);
  const renderRow = (group) => {
    const [first, last] = [channels[group[0]], channels[group.at(-1)]];
    const centre = (first + last) / 2;
    const query = { frequency: `${band.getFrequency(centre + 0.5)} Hz`, time: map.time };
    const text = first === last ? String(first) : `${first}–${last}`;
    const peak = group.reduce((one, two) => (map.scores[two] > map.scores[one] ? two : one));
    const mark = map.single_receiver_channels.includes(channels[peak]) ? "* " : "";
    return [
      createLink("activity", query, band.formatCentre(centre)),
      isSelected(group) ? createBadge("active", text) : text,
      map.scores[peak].toFixed(1),
      `${mark}${map.supporter_counts[peak]}`,
    ];
  };
  // In a long table, the clicked row would be far below the fold.
  if (isDense) groups.sort((one, two) => isSelected(two) - isSelected(one));
  const note =
    `${formatCount(channels.length)} channels, ${formatCount(indexes.length)} in view.` +
    (isGrouped ? " Adjacent ones share a row, with their peak. Zoom in to list each." : "");
  const emptyText = isDense ? "None in view." : isComplete ? "None: the band is idle." : "Unknown.";
  return [
    isDense && createElement("p.muted", { key: "count" }, note),
    createTable(
      [">MHz", ">Channel", ">Score σ", ">Supporters"],
      groups.map(renderRow),
      emptyText,
      groups.map((group) => channels[group[0]]),
    ),
  ];
}

/** Split `indexes` into runs whose `channels` are consecutive. */
function groupAdjacent(channels, indexes) {
  const groups = [];
  for (const index of indexes) {
    if (groups.length && channels[index] === channels[index - 1] + 1) groups.at(-1).push(index);
    else groups.push([index]);
  }
  return groups;
}

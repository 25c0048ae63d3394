// One frame's map: its channels and scores, contributors and exclusions.

import { createBadge, createElement, createLink, createMetric, createTable } from "./dom.js";
import { countIds, formatRanges, formatTime } from "./format.js";

const STATUS_NOTES = {
  saturated: "The listed channels are occupied, and there are more. Unlisted ones are not idle.",
  insufficient: "Under 60% of the roster contributed, so nothing is known about this frame.",
};

export function renderMap(band, map, selectedChannel) {
  const exclusions = Object.entries(map.excluded);
  const contributorCount = countIds(map.contributors);
  const rosterSize = exclusions.reduce((sum, [, ids]) => sum + countIds(ids), contributorCount);
  const receiverRows = [["contributing", map.contributors], ...exclusions].map(([state, ids]) => [
    createBadge(state),
    countIds(ids),
    formatRanges(ids),
  ]);
  return [
    createElement("div.value", {}, createBadge(map.status), " ", formatTime(map.time)),
    map.status in STATUS_NOTES ? createElement("p.muted", {}, STATUS_NOTES[map.status]) : "",
    createElement(
      "div.metrics",
      {},
      createMetric("Frame", map.frame),
      createMetric("Receivers", `${contributorCount}/${rosterSize}`),
      createMetric("Iterations", map.iterations),
    ),
    createTable(["State", ">Count", "Receiver ids"], receiverRows),
    createElement("h2", {}, "Occupied channels"),
    renderChannels(band, map, selectedChannel),
    createElement("h2", {}, "Record hash"),
    createElement("div.hash", {}, map.hash),
  ];
}

function renderChannels(band, map, selectedChannel) {
  const rows = (map.channels ?? []).map((channel, index) => {
    const frequency = band.formatCentre(channel);
    return [
      createLink("activity", { frequency: `${frequency} MHz`, time: map.time }, frequency),
      channel === selectedChannel ? createBadge("active", String(channel)) : channel,
      map.scores[index].toFixed(1),
      map.supporter_counts[index],
    ];
  });
  const emptyText = map.status === "ok" ? "None: the band is idle." : "Unknown.";
  return createTable([">MHz", ">Channel", ">Score σ", ">Supporters"], rows, emptyText);
}

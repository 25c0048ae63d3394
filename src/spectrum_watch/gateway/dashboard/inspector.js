// One frame's map: its channels and scores, contributors and exclusions.

import {
  createBadge,
  createElement,
  createLink,
  createMetric,
  createMetrics,
  createTable,
} from "./dom.js";
import { countIds, formatRanges, formatTime } from "./format.js";
import { describeDetectionLimit } from "./observation.js";

const STATUS_NOTES = {
  saturated: "More is on the air than this map lists, so no unlisted channel is known to be idle.",
  insufficient: "Under 60% of the roster contributed, so nothing is known about this frame.",
};

export function renderMap({ band, regions }, map, selectedChannel) {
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
    createElement("div.value", {}, createBadge(map.status), " ", formatTime(map.time)),
    map.status in STATUS_NOTES ? createElement("p.muted", {}, STATUS_NOTES[map.status]) : "",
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
    renderChannels(band, map, selectedChannel, map.status === "ok" && !uncovered.length),
    map.single_receiver_channels?.length > 0 &&
      createElement("p.warning", {}, "* Rests on one receiver, so it can be a spur of that radio."),
    map.status === "ok" &&
      createElement("p.muted", {}, describeDetectionLimit(map.detection_limit_db)),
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

function renderChannels(band, map, selectedChannel, isComplete) {
  const rows = (map.channels ?? []).map((channel, index) => {
    const frequency = `${band.getFrequency(channel + 0.5)} Hz`;
    return [
      createLink("activity", { frequency, time: map.time }, band.formatCentre(channel)),
      channel === selectedChannel ? createBadge("active", String(channel)) : channel,
      map.scores[index].toFixed(1),
      `${map.single_receiver_channels.includes(channel) ? "* " : ""}${map.supporter_counts[index]}`,
    ];
  });
  const emptyText = isComplete ? "None: the band is idle." : "Unknown.";
  return createTable(
    [">MHz", ">Channel", ">Score σ", ">Supporters"],
    rows,
    emptyText,
    map.channels ?? [],
  );
}

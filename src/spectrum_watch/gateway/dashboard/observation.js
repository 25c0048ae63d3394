// What an answer's maps did not show, from its `observation` and `uncheckedFrameCount`.

import { createElement } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";

function listGaps({ observation, uncheckedFrameCount }) {
  const { frame_counts, awaiting_recovery_count, uncovered_regions, stale_s } = observation;
  const counts = [
    [uncheckedFrameCount, "have no known licence table, and nothing alerts without one"],
    [frame_counts.insufficient, "were not observed"],
    [awaiting_recovery_count, "may still be recovered"],
    [frame_counts.saturated, "were saturated"],
    ...Object.entries(uncovered_regions).map(([region, count]) => [
      count,
      `did not cover region ${region}`,
    ]),
  ];
  return [
    ...counts.map(([count, text]) => count && `${formatCount(count)} frames ${text}.`),
    stale_s !== null && `The latest map is ${formatDuration(1000 * stale_s)} old.`,
    observation.includes_unknown_regions &&
      "Items without levels are included: their region is unknown.",
  ].filter(Boolean);
}

export function renderObservation(answer) {
  const [gaps, count] = [listGaps(answer), answer.observation.recovered_count];
  const notes = count
    ? [...gaps, `Includes ${formatCount(count)} maps recovered after an outage.`]
    : gaps;
  return (
    notes.length > 0 && createElement(gaps.length ? "p.warning" : "p.muted", {}, notes.join(" "))
  );
}

export function describeEmptyList(answer) {
  if (answer.uncheckedFrameCount) return "Unknown: no licence table is known for part of that time.";
  return listGaps(answer).length
    ? "Unknown: nothing was seen, but not everything was observed."
    : "None";
}

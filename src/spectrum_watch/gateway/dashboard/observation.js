// What an answer's maps did not show, from its `observation` and `uncheckedFrameCount`.

import { createElement } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";

function listGaps({ observation, uncheckedFrameCount }) {
  const { frame_counts, awaiting_recovery_count, uncovered_regions, stale_s } = observation;
  const unresolvedCount = frame_counts.saturated - (observation.covariance_count ?? 0);
  const counts = [
    [uncheckedFrameCount, "have no known licence table, and nothing alerts without one"],
    [observation.truncated_count, "have been archived, so their coverage is not shown"],
    [frame_counts.insufficient, "were not observed"],
    [awaiting_recovery_count, "may still be recovered"],
    [unresolvedCount, "were saturated"],
    ...Object.entries(uncovered_regions).map(([region, count]) => [
      count,
      `did not cover region ${region}`,
    ]),
  ];
  return [
    ...counts.map(([count, text]) => count && `${formatCount(count)} frames ${text}.`),
    stale_s !== null && `The latest map is ${formatDuration(1000 * stale_s)} old.`,
    observation.depends_on_recovery && "Frames that await recovery can still change this list.",
    observation.includes_unknown_regions &&
      "Items without levels are included: their region is unknown.",
  ].filter(Boolean);
}

/** `limitDb` is null if a map does not state its limit. */
export const describeDetectionLimit = (limitDb) =>
  limitDb === null
    ? "The detection limit is unknown, since maps saved before release 0.7.0 have none."
    : `Emitters weaker than ${limitDb.toFixed(1)} dB can be unlisted.`;

export function renderObservation(answer) {
  const { recovered_count, frame_counts, detection_limit_db, covariance_count } = answer.observation;
  const gaps = listGaps(answer);
  const notes = [
    ...gaps,
    recovered_count && `Includes ${formatCount(recovered_count)} maps recovered after an outage.`,
    (frame_counts.ok || covariance_count) && describeDetectionLimit(detection_limit_db),
    answer.regrouping && "Recovered maps are still being grouped, so this list can change.",
  ].filter(Boolean);
  const selector = gaps.length || answer.regrouping ? "p.warning" : "p.muted";
  return notes.length > 0 && createElement(selector, {}, notes.join(" "));
}

export function describeEmptyList(answer) {
  if (answer.uncheckedFrameCount) return "Unknown: no licence table is known for part of that time.";
  return listGaps(answer).length
    ? "Unknown: nothing was seen, but not everything was observed."
    : "None";
}

// What the quarantine of a receiver would do to the maps.

import { getJson } from "./api.js";
import { formatCount } from "./format.js";
import { isMarginLow } from "./live.js";

/** Return a warning for each harmful consequence, judged by the latest map at this moment. */
export async function listQuarantineWarnings(receiverId) {
  const fleet = await getJson("v1/fleet");
  const { state, region } = fleet.receivers[receiverId];
  if (["quarantined", "retired"].includes(state)) return [];
  const lostCount = Number(state === "contributing");
  const remainingCount = fleet.contributor_count - lostCount;
  const counts = `${formatCount(remainingCount)} receivers would contribute, and a map needs ${formatCount(fleet.quorum)}.`;
  if (fleet.quorum_margin < 0) return [`No maps are being made, and this can delay their return: ${counts}`];
  if (remainingCount < fleet.quorum) return [`This stops all maps: ${counts}`];
  if (!lostCount) return [];
  const { contributor_count, roster_size } = fleet.regions.find((item) => item.region === region);
  return [
    isMarginLow(remainingCount - fleet.quorum, fleet.roster_size) &&
      `This leaves a low margin, so a few late receivers can stop all maps: ${counts}`,
    2 * (contributor_count - 1) < roster_size &&
      `Under half of region ${region} would contribute, so emitters there can be missed.`,
  ].filter(Boolean);
}

// What the quarantine or the release of a receiver would do to the maps.

import { formatCount } from "./format.js";
import { isMarginLow } from "./live.js";

/** Return a warning for each harmful consequence of `action`, by the present `fleet`. */
export function listRosterWarnings(action, receiverId, fleet) {
  const listWarnings = action === "quarantine" ? listQuarantineWarnings : listReleaseWarnings;
  return listWarnings(fleet.receivers[receiverId], fleet).filter(Boolean);
}

const listReleaseWarnings = ({ radio_fault, problem }) => [
  radio_fault && `Its measurements would enter the maps, although it reports: ${problem}.`,
];

function listQuarantineWarnings({ state, region }, fleet) {
  if (["quarantined", "retired"].includes(state)) return [];
  const isContributing = state === "contributing";
  const count = fleet.contributor_count - Number(isContributing);
  const counts = `${formatCount(count)} receivers would contribute, and a map needs ${formatCount(fleet.quorum)}.`;
  if (fleet.quorum_margin < 0) {
    return [`No maps are being made, and this can delay their return: ${counts}`];
  }
  if (state === "offline") return []; // In another state, it can contribute to the next map.
  if (count < fleet.quorum) return [`This stops all maps: ${counts}`];
  const { contributor_count, roster_size } = fleet.regions.find((item) => item.region === region);
  return [
    isMarginLow(count - fleet.quorum, fleet.roster_size) &&
      `This leaves a low margin, so a few late receivers can stop all maps: ${counts}`,
    2 * (contributor_count - Number(isContributing)) < roster_size &&
      `Under half of region ${region} would contribute, so emitters there can be missed.`,
  ];
}

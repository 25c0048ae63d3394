// Since when a licence table is known to be in force. Nothing alerts before the first table.

import { getJson } from "./api.js";
import { clamp } from "./format.js";

let firstLicenceFrame = Infinity;

/** Return the frame of the earliest table that the gateway lists, or Infinity if none is known. */
export async function loadFirstLicenceFrame() {
  if (firstLicenceFrame < Infinity) return firstLicenceFrame;
  try {
    const { frame } = await getJson("v1/licences", { limit: 0 });
    if (frame === null) return Infinity;
    const { changes } = await getJson("v1/changes");
    firstLicenceFrame = changes.find((item) => item.licence_count !== null)?.frame ?? frame;
    return firstLicenceFrame;
  } catch {
    return Infinity; // A partitioned gateway refuses these, but still answers about the past.
  }
}

/** Return a page of alerts or incidents, with the count of its frames that have no known table. */
export async function loadEnforcementPage(name, parameters) {
  const page = await getJson(`v1/${name}`, parameters);
  const { from_frame, to_frame } = page.interval;
  const checkedFrame = clamp(await loadFirstLicenceFrame(), from_frame, to_frame);
  return { ...page, uncheckedFrameCount: checkedFrame - from_frame };
}

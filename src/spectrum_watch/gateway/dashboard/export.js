// The export view: downloads of an interval.

import { fetchEndFrame } from "./api.js";
import { createPanel, createTable } from "./dom.js";
import { downloadFile } from "./downloads.js";
import { formatCount, formatInterval } from "./format.js";
import * as forms from "./forms.js";

// A file passes through the browser's memory.
const MAX_FRAME_COUNT = 400_000;
const FORMATS = [
  ["csv", "CSV", "One row per frame, for spreadsheets."],
  ["jsonl", "JSON Lines", "One map per line, as the API returns it."],
  ["sigmf", "SigMF", "One annotation per emission and per unobserved span."],
  [
    "evidence",
    "Evidence bundle",
    "Signed records, which anyone can verify with the cluster's authority certificate.",
  ],
];

/** Return the saved part of an interval, so that all four files cover the same frames. */
async function clipToLog({ from, to }, { band, status, endFrame }) {
  const from_frame = from === null ? status.oldest_frame : Math.max(band.getFrame(from), status.first_frame);
  let to_frame = to === null ? Infinity : Math.ceil(to / band.framePeriodMs);
  if (to_frame > endFrame) to_frame = Math.min(to_frame, await fetchEndFrame());
  if (from_frame >= to_frame) throw new Error("That interval has no retained map; give its start.");
  return { from_frame, to_frame, from_time: band.getTime(from_frame), to_time: band.getTime(to_frame) };
}

export function showExport(context) {
  forms.showForm(context, forms.listIntervalFields("-1m"), async (values, pinTimes) => {
    const interval = await clipToLog(values, context.live);
    pinTimes(forms.formatIntervalFields(interval));
    const { from_frame, to_frame } = interval;
    const download = (format) => {
      if (to_frame - from_frame > MAX_FRAME_COUNT) {
        throw new Error(
          `a download holds at most ${formatCount(MAX_FRAME_COUNT)} maps; choose a shorter interval`,
        );
      }
      return downloadFile(`v1/exports/${format}`, { from_frame, to_frame });
    };
    const rows = FORMATS.map(([format, name, description]) => [
      forms.createActionForm([], { [name]: () => download(format) }),
      description,
    ]);
    const title = `${formatCount(to_frame - from_frame)} maps, ${formatInterval(interval)}`;
    return [createPanel(title, createTable(["Download", "Contents"], rows))];
  });
}

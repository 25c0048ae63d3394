// The export view: download links for an interval.

import { buildUrl, getJson, hasToken, sendRequest } from "./api.js";
import { createElement, createPanel, createTable } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import * as forms from "./forms.js";

// A link cannot carry a token, so with one the file passes through the browser's memory.
const MAX_BUFFERED_FRAME_COUNT = 360_000;
const FORMATS = [
  ["csv", "CSV", "One row per frame, for spreadsheets."],
  ["jsonl", "JSON Lines", "One map per line, as the API returns it."],
  ["sigmf", "SigMF", "One annotation per emission and per unobserved span."],
  [
    "evidence",
    "Evidence bundle",
    "Raw records and their hash chain. Check it with: spectrum-watch verify FILE",
  ],
];

export function showExport(context) {
  forms.showForm(context, forms.listIntervalFields("-1m"), async (values) => {
    // The gateway clips the interval to the log, so that all four files cover the same frames.
    const selection = forms.parseSelection(values, context.live);
    const { from_frame, to_frame, from_time, to_time } = (
      await getJson("v1/alerts", { ...selection, limit: 1 })
    ).interval;
    const message = createElement("div");
    const rows = FORMATS.map(([format, name, description]) => {
      const href = buildUrl(`v1/exports/${format}`, { from_frame, to_frame });
      const onclick = (event) => {
        if (!hasToken()) return;
        event.preventDefault();
        message.replaceChildren("Downloading…");
        downloadWithToken(href, to_frame - from_frame).then(
          () => message.replaceChildren(),
          (error) => message.replaceChildren(forms.createError(error)),
        );
      };
      return [createElement("a", { href, download: "", onclick }, name), description];
    });
    const title = `${formatCount(to_frame - from_frame)} maps, ${formatTime(from_time)} to ${formatTime(to_time)} UTC`;
    return [createPanel(title, createTable(["Download", "Contents"], rows), message)];
  });
}

async function downloadWithToken(url, frameCount) {
  if (frameCount > MAX_BUFFERED_FRAME_COUNT) {
    throw new Error(
      `For over ${formatCount(MAX_BUFFERED_FRAME_COUNT)} maps, use: spectrum-watch export`,
    );
  }
  const response = await sendRequest(url);
  const [, download] = /filename="(.+)"/.exec(response.headers.get("content-disposition"));
  const href = URL.createObjectURL(await response.blob());
  createElement("a", { href, download }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

// One receiver's past: what became of its measurements, and the administrators' changes to it.

import { getJson } from "./api.js";
import {
  createBadge,
  createElement,
  createItemTable,
  createLink,
  createMetric,
  createMetrics,
  createTable,
} from "./dom.js";
import { formatCount, formatInterval, formatTime } from "./format.js";
import { getLabel } from "./labels.js";

const PAGE_DURATION_MS = 3_600_000;

/** Show the newest spans of the hour before `endTimeMs`, which is null for the present. */
export async function renderMeasurements(receiverId, endTimeMs, live) {
  const toFrame = endTimeMs === null ? null : Math.ceil(endTimeMs / live.band.framePeriodMs);
  const endFrame = Math.min(toFrame ?? Infinity, live.endFrame);
  const { oldest_frame } = live.status;
  if (endFrame <= oldest_frame) throw new Error(live.describeMissingMap(endFrame - 1));
  const { interval, spans, frame_counts, recovered_frame_counts } = await getJson(
    `v1/receivers/${receiverId}`,
    {
      from_frame: Math.max(endFrame - live.band.getFrame(PAGE_DURATION_MS), oldest_frame),
      to_frame: toFrame,
      order: "desc",
    },
  );
  const counts = [
    ...Object.entries(frame_counts).map(([fate, count]) => [getLabel(fate), count]),
    ["used later, in recovered maps", recovered_frame_counts.used],
  ].filter(([, count]) => count);
  const rows = spans.map((span) => [
    createLink("spectrum", { frame: span.from_frame }, formatTime(span.from_time)),
    formatTime(span.to_time),
    formatCount(span.to_frame - span.from_frame),
    createBadge(span.fate),
  ]);
  const keys = spans.map((span) => span.from_frame);
  const createPageLink = (to, text) =>
    Object.assign(createLink("fleet", { receiver: receiverId, to }, text), { key: text });
  const oldest = spans.at(-1);
  return createElement(
    "div.stack",
    { key: "measurements" },
    createElement("h2", {}, `Measurements, ${formatInterval(interval)}`),
    createMetrics(counts.map(([label, count]) => createMetric(label, formatCount(count), "frames"))),
    createElement(
      "div.scroll",
      {},
      createTable(["From (UTC)", "To (UTC)", ">Frames", "Outcome"], rows, "None", keys),
    ),
    createElement(
      "div.actions",
      {},
      oldest.from_frame > live.status.oldest_frame &&
        createPageLink(formatTime(oldest.from_time), "Older measurements"),
      endTimeMs !== null && createPageLink("now", "Latest measurements"),
    ),
  );
}

export async function renderRosterChanges(receiverId) {
  const { changes } = await getJson(`v1/receivers/${receiverId}/changes`);
  const columns = {
    "Time (UTC)": (item) => formatTime(item.time),
    By: (item) => item.author,
    Change: (item) => getLabel(item.roster_change.action),
    Reason: (item) => createElement("span.text", {}, item.roster_change.reason),
  };
  return createElement(
    "div.stack",
    { key: "changes" },
    createElement("h2", {}, "Changes by administrators"),
    createElement("div.scroll", {}, createItemTable(columns, changes.toReversed())),
  );
}

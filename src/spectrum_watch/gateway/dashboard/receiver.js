// One receiver's panel in the fleet view: its state, its location, its measurements and its actions.

import { getJson } from "./api.js";
import { ChangeSender } from "./changes.js";
import {
  createBadge,
  createElement,
  createError,
  createLink,
  createMetric,
  createMetrics,
  createPanel,
  createTable,
} from "./dom.js";
import { formatCount, formatPercent, formatTime } from "./format.js";
import { createActionForm } from "./forms.js";

const HISTORY_DURATION_MS = 3_600_000;
const STATE_PROBLEMS = {
  offline: "It is not connected",
  late: "It answered after the deadline",
  no_measurement: "Its radio sent no measurement",
  invalid: "Its measurement is zero, repeated or not finite",
  quarantined: "An administrator excluded it",
};

export function describeProblem({ id, problem, radio_fault, state, connected, lagging }, status) {
  const knownState = state === "unknown" && connected === false ? "offline" : state;
  const isOftenLate = status.often_late_receivers.some(([first, last]) => first <= id && id <= last);
  return (
    [...new Set([problem, radio_fault])].filter(Boolean).join("; ") ||
    (STATE_PROBLEMS[knownState] ?? (lagging || isOftenLate ? "It often answers late" : ""))
  );
}

export async function renderReceiver(receiver, live) {
  const { id, state, region, latitude, longitude, connected, clock_offset_ms } = receiver;
  const sender = new ChangeSender("v1/roster", id);
  const createAction =
    (action) =>
    async ({ reason }, clearFields) => {
      const { answer, notice } = await sender.postJson({ action, receiver_ids: [id], reason });
      if (notice) return notice;
      clearFields();
      return `Saved. The ${action} of receiver ${id} applies from ${formatTime(answer.time)}.`;
    };
  return createPanel(
    `Receiver ${id}`,
    createMetrics(
      createMetric("State", createBadge(state)),
      createMetric("Region", region),
      createMetric("Latitude, longitude", `${latitude.toFixed(4)}°, ${longitude.toFixed(4)}°`),
      createMetric("Connected", connected === null ? "unknown" : connected ? "yes" : "no"),
      createMetric("Round trip", formatCount(receiver.round_trip_ms), "ms"),
      createMetric("Late", formatPercent(receiver.late_share), "of recent maps"),
      createMetric("Clock offset", formatCount(clock_offset_ms), "ms"),
    ),
    createActionForm([{ name: "reason", label: "Reason", maxLength: 1000 }], {
      Quarantine: createAction("quarantine"),
      Release: createAction("release"),
    }),
    createElement("p.warning", {}, describeProblem(receiver, live.status)),
    await renderHistory(id, live).catch(createError),
  );
}

async function renderHistory(receiverId, live) {
  const fromFrame = Math.max(live.endFrame - live.band.getFrame(HISTORY_DURATION_MS), 0);
  const history = await getJson(`v1/receivers/${receiverId}`, { from_frame: fromFrame });
  const counts = Object.entries(history.frame_counts).filter(([, count]) => count);
  const rows = history.spans.map((span) => [
    createLink("spectrum", { frame: span.from_frame }, formatTime(span.from_time)),
    formatTime(span.to_time),
    formatCount(span.to_frame - span.from_frame),
    createBadge(span.fate),
  ]);
  const keys = history.spans.map((span) => span.from_frame);
  return createElement(
    "div.stack",
    {},
    createElement("h2", {}, "Measurements of the last hour"),
    createMetrics(
      counts.map(([fate, count]) =>
        createMetric(fate.replaceAll("_", " "), formatCount(count), "frames"),
      ),
    ),
    createElement(
      "div.scroll",
      {},
      createTable(["From (UTC)", "To (UTC)", ">Frames", "Outcome"], rows, "None", keys),
    ),
    history.next_frame !== null &&
      createElement("p.muted", {}, `Only the first ${rows.length} spans are listed.`),
  );
}

// One receiver's panel in the fleet view: its state, its location, its actions and its history.

import { getJson } from "./api.js";
import { ChangeSender } from "./changes.js";
import { confirmAction } from "./confirmation.js";
import {
  createBadge,
  createElement,
  createError,
  createMetric,
  createMetrics,
  createPanel,
} from "./dom.js";
import { formatCount, formatPercent, formatTime } from "./format.js";
import { createActionForm } from "./forms.js";
import { EXCLUSION_CAUSES, getLabel } from "./labels.js";
import { renderMeasurements, renderRosterChanges } from "./receiver-history.js";
import { listRosterWarnings } from "./roster-warnings.js";

const ACTION_FIELDS = [{ name: "reason", label: "Reason", maxLength: 1000 }];

export function describeProblem({ id, problem, state, connected, lagging }, status) {
  const knownState = state === "unknown" && connected === false ? "offline" : state;
  const isOftenLate = status.often_late_receivers.some(([first, last]) => first <= id && id <= last);
  return (
    problem || (EXCLUSION_CAUSES[knownState] ?? (lagging || isOftenLate ? "It often answers late" : ""))
  );
}

export async function renderReceiver(receiver, historyEndMs, live) {
  const { id, state, region, latitude, longitude, connected, clock_offset_ms } = receiver;
  const sender = new ChangeSender("v1/roster", id);
  const createAction =
    (action, label) =>
    async ({ reason }, clearFields) => {
      const fleet = await getJson("v1/fleet");
      const warnings = listRosterWarnings(action, id, fleet);
      const wasQuarantined = fleet.receivers[id].state === "quarantined";
      await confirmAction(`${label} receiver ${id}?`, warnings, `${label} anyway`);
      const { answer, notice } = await sender.postJson({ action, receiver_ids: [id], reason });
      if (notice) return notice;
      clearFields();
      const note = action === "release" && !wasQuarantined ? " The latest map did not have it quarantined." : "";
      return `Saved. The ${action} of receiver ${id} applies from ${formatTime(answer.time)}.${note}`;
    };
  const actions = {
    Quarantine: createAction("quarantine", "Quarantine"),
    Release: createAction("release", "Release"),
  };
  const histories = [renderMeasurements(id, historyEndMs, live), renderRosterChanges(id)];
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
      receiver.radio_fault && createMetric("Radio fault", getLabel(receiver.radio_fault)),
    ),
    createActionForm(ACTION_FIELDS, actions, `receiver ${id}`),
    createElement("p.warning", {}, receiver.problemText),
    createElement("div.columns", {}, await Promise.all(histories.map((item) => item.catch(createError)))),
  );
}

// The fleet view: receivers by location and state, coverage, margin, latency and holders.

import { getJson } from "./api.js";
import { createLocationChart } from "./charts.js";
import {
  createBadge,
  createElement,
  createItemTable,
  createLink,
  createMeter,
  createMetric,
  createMetrics,
  createPanel,
  createTable,
} from "./dom.js";
import { convertToIso, formatBytes, formatCount, formatPercent, formatTime } from "./format.js";
import { showForm, TIME_FIELD } from "./forms.js";
import { getLabel } from "./labels.js";
import { parseEndTime } from "./parsing.js";
import { describeProblem, renderReceiver } from "./receiver.js";
import { createRefreshedElement } from "./refresh.js";

const FIELDS = [
  { name: "receiver", label: "Receiver id", isShort: true },
  { ...TIME_FIELD, name: "to", label: "Its history until (UTC)", value: "now", parse: parseEndTime },
];
const DELAY_COLUMNS = {
  ">Late": (item) => formatPercent(item.late_share),
  ">Round trip ms": (item) => formatCount(item.round_trip_ms),
};

export function showFleet(context) {
  const { live } = context;
  showForm(context, FIELDS, async (values, pinTimes) => {
    if (values.to !== null) pinTimes({ to: formatTime(convertToIso(values.to)) });
    const loadFleet = createFleetLoader(live);
    const renderOverview = async () => renderFleet(await loadFleet(), live);
    const overview = createRefreshedElement(renderOverview, context);
    if (!values.receiver) return [overview];
    const renderPanel = async () => {
      const { receivers } = await loadFleet();
      const receiver = receivers[Number(values.receiver.replace(/^receiver-(?=\d)/i, ""))];
      if (!receiver) throw new Error(`Receiver ids run from 0 to ${receivers.length - 1}.`);
      return [await renderReceiver(receiver, values.to, live)];
    };
    return [createRefreshedElement(renderPanel, context), overview];
  });
}

/** Without the gateway, the loader keeps the last fleet's receivers, but none of their states. */
function createFleetLoader(live) {
  let lastFleet = null;
  return async () => {
    try {
      lastFleet = await getJson("v1/fleet", {}, { timeoutMs: 5000 });
    } catch (error) {
      if (!lastFleet || !live.error) throw error;
      lastFleet.serving = false;
    }
    return markUnknownValues(structuredClone(lastFleet), live);
  };
}

/**
 * Return the fleet, with null or "unknown" for what the gateway cannot know: connections without a
 * coordinator's report, present contributors without a recent map, counts without a current log.
 * Each receiver gets a `problemText`, and the state "faulty" if it contributes despite one.
 */
function markUnknownValues(fleet, live) {
  const { serving, regions, receivers } = fleet;
  if (live.error || live.status.active_coordinator === null) {
    for (const item of receivers) item.connected = item.late_share = null;
    for (const item of regions) item.late_share = null;
  }
  if (!serving || live.getStaleAge()) {
    for (const item of receivers) if (item.state === "contributing") item.state = "unknown";
  }
  for (const item of receivers) {
    item.problemText = describeProblem(item, live.status);
    if (item.state === "contributing" && item.problemText) item.state = "faulty";
  }
  if (!serving) {
    fleet.contributor_count = fleet.quorum_margin = null;
    for (const item of regions) item.contributor_count = item.coverage = null;
  }
  return fleet;
}

function renderFleet(fleet, live) {
  const { status } = live;
  const formatLatency = (name) => status.latency?.[name].toFixed(0) ?? "–";
  const counts = Object.entries(Object.groupBy(fleet.receivers, (item) => item.state));
  const metrics = createMetrics(
    createMetric(
      "Contributing",
      formatCount(fleet.contributor_count),
      `of ${formatCount(fleet.roster_size)}`,
    ),
    createMetric(
      "Margin above 60%",
      formatCount(fleet.quorum_margin),
      `a map needs ${formatCount(fleet.quorum)}`,
    ),
    createMetric("Latency p50", formatLatency("p50_ms"), "ms"),
    createMetric("Latency p99", formatLatency("p99_ms"), "ms"),
    createMetric("Latency maximum", formatLatency("max_ms"), "ms"),
    createMetric("Awaiting recovery", formatCount(status.awaiting_recovery_count), "frames"),
    createMetric(
      "Aggregators",
      status.connected_aggregator_count,
      status.slow_aggregators.length ? `slow, so bypassed: ${status.slow_aggregators}` : "",
    ),
    createMetric(
      "Solvers",
      status.usable_solvers.length,
      status.slow_solvers.length ? `slow, so bypassed: ${status.slow_solvers}` : "",
    ),
    createMetric("Active coordinator", status.active_coordinator ?? "none"),
  );
  return [
    createPanel(live.getStaleAge() ? "Latest map (stale)" : "Latest map", metrics),
    createElement(
      "div.columns",
      {},
      createPanel(
        "Receivers by location",
        createElement(
          "p",
          {},
          counts.map(([state, items]) => createBadge(state, `${items.length} ${getLabel(state)}`)),
        ),
        createLocationChart(fleet.receivers),
      ),
      createElement(
        "div.stack",
        {},
        createPanel("Coverage by region", renderRegions(fleet)),
        createPanel("Record holders", renderHolders(status)),
        createPanel("Receivers that need attention", renderFaultyReceivers(fleet)),
      ),
    ),
  ];
}

function renderRegions({ regions }) {
  const getState = (coverage) => (coverage < 0.6 ? "insufficient" : coverage < 0.9 ? "late" : "ok");
  const columns = {
    Region: (item) => item.region,
    ">Contributing": (item) => `${formatCount(item.contributor_count)}/${item.roster_size}`,
    ">Coverage": (item) => formatPercent(item.coverage),
    "": ({ coverage }) => createMeter(coverage ?? 0, getState(coverage)),
    ...DELAY_COLUMNS,
  };
  return createItemTable(columns, regions);
}

function renderFaultyReceivers({ receivers }) {
  const faulty = receivers.filter((item) => item.state !== "retired" && item.problemText);
  const columns = {
    ">Id": ({ id }) => createLink("fleet", { receiver: id }, id),
    Region: (item) => item.region,
    State: ({ state }) => createBadge(state, state === "faulty" ? "contributing" : undefined),
    ...DELAY_COLUMNS,
    Problem: (item) => createElement("span.text", {}, item.problemText),
  };
  const emptyText = receivers.some((item) => item.state === "unknown") ? "Unknown" : "None";
  return createItemTable(columns, faulty, emptyText);
}

function renderHolders({ holders }) {
  const rows = holders.map((item) => [
    item.id,
    [createBadge(item.state), createElement("span.text", {}, item.problem)],
    formatBytes(item.used_bytes),
    formatBytes(item.free_bytes),
    item.days_until_full === null ? "–" : formatCount(Math.round(item.days_until_full)),
  ]);
  return createTable([">Id", "State", ">Used", ">Free", ">Days until full"], rows);
}

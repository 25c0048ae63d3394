// The fleet view: receivers by location and state, coverage, margin, latency and holders.

import { getJson, sleep } from "./api.js";
import { createLocationChart } from "./charts.js";
import * as dom from "./dom.js";
import {
  createBadge,
  createElement,
  createLink,
  createMetric,
  createPanel,
  createTable,
} from "./dom.js";
import { formatBytes, formatCount, formatPercent, formatTime } from "./format.js";
import { createError } from "./forms.js";

const REFRESH_PERIOD_MS = 2000;
const HISTORY_DURATION_MS = 3_600_000;
const MAX_LISTED_RECEIVER_COUNT = 200;

export async function showFleet({ root, live, query, signal }) {
  const container = createElement("div.stack");
  const history = createElement("div", { hidden: !query.receiver });
  root.append(history, container);
  if (query.receiver) {
    renderHistory(Number(query.receiver), live)
      .catch(createError)
      .then((element) => history.append(element));
  }
  while (!signal.aborted) {
    const elements = await getJson("v1/fleet", {}, { timeoutMs: 5000 }).then(
      (fleet) => renderFleet(fleet, live),
      (error) => [createError(error)],
    );
    if (!container.matches(":active")) container.replaceChildren(...elements);
    await sleep(REFRESH_PERIOD_MS);
  }
}

function renderFleet(fleet, live) {
  const { status } = live;
  const formatLatency = (name) => status.latency?.[name].toFixed(0) ?? "–";
  const counts = Object.entries(Object.groupBy(fleet.receivers, (item) => item.state));
  const metrics = createElement(
    "div.metrics",
    {},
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
    createMetric("Aggregators", status.connected_aggregator_count),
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
          counts.map(([state, items]) => createBadge(state, `${items.length} ${state}`)),
        ),
        createLocationChart(fleet.receivers, createMarker),
      ),
      createElement(
        "div.stack",
        {},
        createPanel("Coverage by region", renderRegions(fleet)),
        createPanel("Receivers that need attention", renderFaultyReceivers(fleet)),
        createPanel("Record holders", renderHolders(status)),
      ),
    ),
  ];
}

function createMarker({ id, region, state }, geometry) {
  const title = dom.createSvgElement("title", {}, `Receiver ${id}, ${region}: ${state}`);
  const circle = dom.createSvgElement("circle", { ...geometry, class: state }, title);
  return dom.createSvgElement("a", { href: `#fleet?receiver=${id}` }, circle);
}

function renderRegions({ regions }) {
  const getState = (coverage) => (coverage < 0.6 ? "insufficient" : coverage < 0.9 ? "late" : "ok");
  const rows = regions.map(({ region, roster_size, contributor_count, coverage }) => [
    region,
    `${contributor_count}/${roster_size}`,
    formatPercent(coverage),
    dom.createMeter(coverage ?? 0, getState(coverage)),
  ]);
  return createTable(["Region", ">Contributing", ">Coverage", ""], rows);
}

function renderFaultyReceivers({ receivers }) {
  const faulty = receivers.filter(
    (item) =>
      item.state !== "retired" && (item.state !== "contributing" || item.lagging || item.problem),
  );
  const rows = faulty
    .slice(0, MAX_LISTED_RECEIVER_COUNT)
    .map((item) => [
      createLink("fleet", { receiver: item.id }, item.id),
      item.region,
      [createBadge(item.state), item.lagging && createBadge("lagging")],
      item.problem ?? "",
    ]);
  const table = createTable([">Id", "Region", "State", "Problem"], rows);
  const note =
    faulty.length > rows.length &&
    createElement("p.muted", {}, `and ${faulty.length - rows.length} more`);
  return createElement("div", {}, table, note);
}

function renderHolders({ holders }) {
  const rows = holders.map((item) => [
    item.id,
    [createBadge(item.state), item.problem],
    formatBytes(item.used_bytes),
    formatBytes(item.free_bytes),
    item.days_until_full === null ? "–" : formatCount(Math.round(item.days_until_full)),
  ]);
  return createTable([">Id", "State", ">Used", ">Free", ">Days until full"], rows);
}

async function renderHistory(receiverId, live) {
  const fromFrame = Math.max(
    live.endFrame - Math.ceil(HISTORY_DURATION_MS / live.band.framePeriodMs),
    0,
  );
  const history = await getJson(`v1/receivers/${receiverId}`, { from_frame: fromFrame });
  const counts = Object.entries(history.frame_counts).filter(([, count]) => count);
  const rows = history.spans.map((span) => [
    createLink("spectrum", { frame: span.from_frame }, formatTime(span.from_time)),
    formatTime(span.to_time),
    formatCount(span.to_frame - span.from_frame),
    createBadge(span.fate),
  ]);
  return createPanel(
    `Measurements of receiver ${receiverId}, last hour`,
    createElement(
      "div.metrics",
      {},
      counts.map(([fate, count]) => createMetric(fate.replaceAll("_", " "), formatCount(count), "frames")),
    ),
    createElement(
      "div.scroll",
      {},
      createTable(["From (UTC)", "To (UTC)", ">Frames", "Outcome"], rows),
    ),
    history.next_frame !== null &&
      createElement("p.muted", {}, `Only the first ${rows.length} spans are listed.`),
  );
}

// Starts the page: the header's summary, and the view that the URL's fragment names.

import { showAlerts } from "./alerts.js";
import { createBadge, createElement, createMetric } from "./dom.js";
import { showActivity, showEmissions } from "./emissions.js";
import { showExport } from "./export.js";
import { showFleet } from "./fleet.js";
import { formatTime } from "./format.js";
import { LiveState } from "./live.js";
import { showOccupancy } from "./occupancy.js";
import { showSpectrum } from "./spectrum.js";

// A view gets `{name, root, live, query, signal}`. `signal` aborts when the user leaves it.
const VIEWS = new Map([
  ["spectrum", showSpectrum],
  ["activity", showActivity],
  ["emissions", showEmissions],
  ["occupancy", showOccupancy],
  ["alerts", showAlerts],
  ["fleet", showFleet],
  ["export", showExport],
]);

const live = new LiveState();
let viewController = null;

function showView() {
  const [fragment, queryText] = location.hash.slice(1).split("?");
  const name = VIEWS.has(fragment) ? fragment : "spectrum";
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === `#${name}` ? "page" : null;
  }
  viewController?.abort();
  viewController = new AbortController();
  const root = document.querySelector("main");
  root.replaceChildren();
  const query = Object.fromEntries(new URLSearchParams(queryText));
  VIEWS.get(name)({ name, root, live, query, signal: viewController.signal });
}

function renderSummary() {
  const problems = live.error ? [live.error] : live.status.problems;
  const banner = document.getElementById("problems");
  banner.hidden = !problems.length;
  banner.textContent = problems.join(" · ");
  if (!live.status) return;
  const { latency, contributor_count, roster_size, quorum_margin, last_map_status } = live.status;
  const mapState = last_map_status === "ok" ? "live" : last_map_status;
  const state = live.getStaleAge() ? "stale" : (mapState ?? "stale");
  const formatCurrent = (text) => (state === "stale" ? "–" : text);
  document
    .getElementById("summary")
    .replaceChildren(
      createMetric("Receivers", formatCurrent(`${contributor_count}/${roster_size}`)),
      createMetric("Margin", formatCurrent(`${quorum_margin > 0 ? "+" : ""}${quorum_margin}`)),
      createMetric("Latency p99", formatCurrent(latency ? `${latency.p99_ms.toFixed(0)} ms` : "–")),
      createMetric("Latest map (UTC)", formatTime(live.status.last_saved_time ?? "–").slice(0, 19)),
      createElement("span", { role: "status" }, createBadge(state)),
    );
}

live.addEventListener("status", renderSummary);
await live.start();
addEventListener("hashchange", showView);
showView();

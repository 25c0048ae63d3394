// Starts the page: the header's summary, and the view that the URL's fragment names.

import { showAlerts } from "./alerts.js";
import { showActivity, showEmissions } from "./emissions.js";
import { showExport } from "./export.js";
import { showFleet } from "./fleet.js";
import { renderHeader } from "./header.js";
import { isViewHeld } from "./hold.js";
import { showIncidents } from "./incidents.js";
import { showLicences } from "./licences.js";
import { LiveState } from "./live.js";
import { showOccupancy } from "./occupancy.js";
import { showOrigin } from "./origin.js";
import { showSpectrum } from "./spectrum.js";

// A view gets `{name, root, live, query, signal}`. `signal` aborts when the user leaves it.
const VIEWS = new Map([
  ["spectrum", showSpectrum],
  ["activity", showActivity],
  ["emissions", showEmissions],
  ["occupancy", showOccupancy],
  ["incidents", showIncidents],
  ["alerts", showAlerts],
  ["locate", showOrigin],
  ["licences", showLicences],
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
    if (link.ariaCurrent) document.title = `${link.textContent} · Spectrum Watch`;
  }
  viewController?.abort();
  viewController = new AbortController();
  const root = document.querySelector("main");
  root.replaceChildren();
  const query = Object.fromEntries(new URLSearchParams(queryText));
  VIEWS.get(name)({ name, root, live, query, signal: viewController.signal });
}

live.addEventListener("tick", () => {
  renderHeader(live);
  document.getElementById("hold-note").hidden = !isViewHeld();
});
await live.start();
addEventListener("hashchange", showView);
showView();

// The alerts view: unlicensed emissions, live or in an interval, and the licences.

import { followEvents, getJson } from "./api.js";
import { createElement, createLink, createPanel, createTable } from "./dom.js";
import { formatCount, formatMegahertz, formatTime } from "./format.js";
import * as forms from "./forms.js";

const MAX_ROW_COUNT = 200;
const RENDER_PERIOD_MS = 500;
const LIVE_LOOKBACK_MS = 10_000;

export function showAlerts(context) {
  const fields = forms.listIntervalFields("");
  fields[0].hint = "empty for live alerts";
  forms.showForm(context, fields, async (values) => {
    const { frame, licences } = await getJson("v1/licences");
    const parameters = { ...forms.parseSelection(values, context.live), limit: MAX_ROW_COUNT };
    const getPage = (position) => getJson("v1/alerts", { ...parameters, ...position });
    const alertPanel =
      parameters.from_time || parameters.to_time
        ? createPanel("Unlicensed emissions", await forms.createPagedTable(getPage, renderAlerts))
        : createPanel(`Unlicensed emissions, latest ${MAX_ROW_COUNT}`, followAlerts(context));
    const note =
      frame === null
        ? "Alerts start once licences are loaded: spectrum-watch licences load FILE"
        : licences.length > MAX_ROW_COUNT &&
          `The first ${MAX_ROW_COUNT}; spectrum-watch licences list prints all.`;
    const licencePanel = createPanel(
      `${formatCount(licences.length)} licences`,
      note && createElement("p.muted", {}, note),
      renderLicences(licences.slice(0, MAX_ROW_COUNT)),
    );
    return [createElement("div.columns", {}, alertPanel, licencePanel)];
  });
}

export function renderLicences(licences) {
  const formatLimit = (time) => (time ? formatTime(time) : "–");
  return createTable(
    ["Licence", "Holder", ">Low MHz", ">High MHz", "Valid from", "Valid until (exclusive)"],
    licences.map((item) => [
      item.id,
      item.holder,
      formatMegahertz(item.low_hz),
      formatMegahertz(item.high_hz),
      formatLimit(item.valid_from),
      formatLimit(item.valid_until),
    ]),
  );
}

function followAlerts({ live, signal }) {
  const container = createElement("div", {}, renderAlerts({ alerts: [] }));
  const alerts = [];
  let hasChanged = false;
  const fromFrame = Math.max(
    live.endFrame - Math.ceil(LIVE_LOOKBACK_MS / live.band.framePeriodMs),
    0,
  );
  const addAlert = (alert) => {
    if (alerts.unshift(alert) > MAX_ROW_COUNT) alerts.pop();
    hasChanged = true;
  };
  followEvents("v1/alerts/stream", { from_frame: fromFrame }, addAlert, signal);
  const timer = setInterval(() => {
    if (signal.aborted) clearInterval(timer);
    // Rows hold still while the pointer is on a link.
    if (!hasChanged || container.querySelector("a:hover")) return;
    container.replaceChildren(renderAlerts({ alerts }));
    hasChanged = false;
  }, RENDER_PERIOD_MS);
  return container;
}

function renderAlerts({ alerts }) {
  return createTable(
    ["Time (UTC)", ">Centre MHz", ">Bandwidth kHz", ">Score σ", "Alert id"],
    alerts.map((item) => [
      createLink(
        "spectrum",
        { frame: item.frame, channel: item.first_channel },
        formatTime(item.time),
      ),
      formatMegahertz((item.low_hz + item.high_hz) / 2),
      ((item.high_hz - item.low_hz) / 1e3).toFixed(1),
      item.score.toFixed(1),
      item.id,
    ]),
  );
}

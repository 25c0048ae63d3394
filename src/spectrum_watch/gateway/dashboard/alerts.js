// The alerts view: unlicensed emissions, live or in an interval.

import {
  createOriginLink,
  createRegionField,
  FREQUENCY_COLUMNS,
  listCaveatBadges,
} from "./columns.js";
import {
  createBadge,
  createElement,
  createError,
  createItemTable,
  createLink,
  createPanel,
} from "./dom.js";
import { convertToIso, formatTime } from "./format.js";
import * as forms from "./forms.js";
import { followIncidents } from "./incidents.js";
import { loadEnforcementPage } from "./licence-history.js";
import { renderListPanel } from "./paging.js";
import { isNow } from "./parsing.js";
import { createRefreshedElement } from "./refresh.js";
import { createSpectrumLink } from "./spectrum-link.js";
import { followEvents } from "./streams.js";

const MAX_ROW_COUNT = 200;
const RENDER_PERIOD_MS = 500;
const LIVE_LOOKBACK_MS = 10_000;
const ORIGIN_DURATION_MS = 1000;

export function showAlerts(context) {
  const { live } = context;
  const fields = [...forms.listIntervalFields(""), createRegionField(live)];
  fields[0].hint = "empty for live alerts";
  forms.showForm(context, fields, async (values, pinTimes) => {
    const startsNow = values.from === null || isNow(context.query.from.trim());
    if (startsNow && values.to === null && !values.region) {
      const fromFrame = Math.max(live.endFrame - 1 - live.band.getFrame(LIVE_LOOKBACK_MS), 0);
      let hasLicences = false;
      const ongoing = followIncidents(
        { from_frame: fromFrame, ongoing: true, sort: "duration" },
        {},
        context,
        (page) => (hasLicences = page.licences_loaded),
      );
      const feed = followAlerts(fromFrame, context, () => hasLicences);
      const panels = [
        createPanel("Ongoing incidents, longest first", ongoing),
        createPanel(`New alerts, latest ${MAX_ROW_COUNT}`, feed),
      ];
      return [createElement("div.columns.wide", {}, panels)];
    }
    const parameters = {
      ...forms.convertSelection(values),
      region: values.region,
      limit: MAX_ROW_COUNT,
    };
    const renderItems = renderAlerts.bind(null, live.band);
    const page = await loadEnforcementPage("alerts", parameters);
    return [renderListPanel("Alerts", "alerts", parameters, page, pinTimes, renderItems)];
  });
}

function followAlerts(fromFrame, { live, signal }, hasLicences) {
  const alerts = [];
  let [failure, isConnecting] = [null, true];
  const handleEvent = (alert) => alerts.unshift(alert) > MAX_ROW_COUNT && alerts.pop();
  const handleState = (cause) => ([failure, isConnecting] = [cause, false]);
  followEvents("v1/alerts/stream", { from_frame: fromFrame }, { handleEvent, handleState, signal });
  const from = formatTime(live.band.getTime(fromFrame));
  const render = async () => {
    if (isConnecting) return [new Text("Connecting…")];
    const isUnknown = failure || live.describeStaleness() || !hasLicences();
    return [
      failure &&
        createError({
          message: `The alert stream failed (${failure}), so alerts may be missing. Retrying.`,
        }),
      renderAlerts(live.band, alerts, isUnknown ? "Unknown" : `No new alert since ${from}.`),
      alerts.length > 0 &&
        createElement("p", { key: "link" }, createLink("alerts", { from }, "List, save or print all")),
    ];
  };
  return createRefreshedElement(render, { live, signal }, RENDER_PERIOD_MS);
}

function renderAlerts(band, alerts, emptyText) {
  // An alert about a licence's area can follow the end of its emission.
  const getFirstFrame = (item) =>
    item.outside_licence_area ? parseInt(item.emission_id) : item.frame;
  const getLookaheadMs = (item) => (item.outside_licence_area ? 0 : ORIGIN_DURATION_MS);
  const columns = {
    "Time (UTC)": (item) =>
      createSpectrumLink(band, { ...item, frame: getFirstFrame(item) }, formatTime(item.time)),
    ...FREQUENCY_COLUMNS,
    ">Score σ": (item) => item.score.toFixed(1),
    "Alert id": (item) => item.id,
    Incident: ({ id }) => createLink("incidents", { alert: id }, "Open"),
    Origin: (item) => [
      createOriginLink({
        low_hz: band.getFrequency(item.unlicensed_channels[0]),
        high_hz: band.getFrequency(item.unlicensed_channels.at(-1) + 1),
        start_time: band.getTime(getFirstFrame(item)),
        end_time: convertToIso(Date.parse(item.time) + getLookaheadMs(item)),
      }),
      " ",
      item.outside_licence_area && createBadge("new", "outside its area"),
      ...listCaveatBadges(item),
    ],
  };
  return createItemTable(columns, alerts, emptyText);
}

// Where an emission came from: the receivers that heard it, their levels, and a position.

import { getJson } from "./api.js";
import { createLocationChart } from "./charts.js";
import {
  createElement,
  createItemTable,
  createLegend,
  createLink,
  createMetric,
  createMetrics,
  createPanel,
} from "./dom.js";
import * as forms from "./forms.js";
import { getLabel } from "./labels.js";

const UNKNOWN_REASONS = {
  not_measured: "no levels are saved for these frames. They are saved a few seconds after a map.",
  archived: "its levels were archived and removed with its maps.",
  too_few_receivers: "too few receivers heard it.",
  geometry: "the receivers that heard it do not surround it.",
  no_single_source: "the levels do not fit a single emitter.",
};

export function showOrigin(context) {
  const [lowField, highField] = forms.EDGE_FIELDS;
  const fields = [
    ...forms.listIntervalFields("-1m"),
    { ...lowField, isRequired: forms.isSubmitted(context) },
    highField,
  ];
  forms.showForm(context, fields, async (values, pinTimes) => {
    if (values.low === null)
      return [createElement("p.muted", {}, "Who heard a frequency, and where is its emitter?")];
    const { band, endFrame, status } = context.live;
    const selection = forms.convertSelection({ ...values, high: values.high ?? values.low });
    if (values.from === null && values.to !== null && values.to <= status.oldest_frame * band.framePeriodMs) {
      throw new Error(context.live.describeMissingMap(status.oldest_frame - 1));
    }
    selection.from_time ??= band.getTime(status.oldest_frame);
    selection.to_time ??= band.getTime(endFrame);
    pinTimes(forms.formatIntervalFields(selection));
    return [await renderOrigin(await getJson("v1/origin", selection))];
  });
}

export async function renderOrigin(origin) {
  const fleet = await getJson("v1/fleet");
  // `origin.receivers` have the sites of the emission's time, and `fleet` has the current ones.
  const heardIds = new Set(origin.receivers.map((item) => item.id));
  const others = fleet.receivers.filter((item) => !heardIds.has(item.id));
  const markers = [
    ...selectNeighbourhood(others, origin.receivers).map((item) => ({ ...item, state: "other" })),
    ...origin.receivers.map((item) => ({ ...item, state: "strongest" })),
  ];
  const columns = {
    ">Receiver": ({ id }) => createLink("fleet", { receiver: id }, id),
    Region: (item) => item.region,
    ">Level dB": (item) => item.level_db.toFixed(1),
    Calibrated: (item) => (item.calibrated ? "yes" : "no"),
  };
  return createElement(
    "div.columns",
    {},
    createPanel(
      "Position",
      renderPosition(origin),
      createLocationChart(markers, origin.position),
      createLegend([
        ["90% region", "var(--bad)"],
        ["strongest receivers", "var(--accent)"],
        ["other receivers", "var(--stale)"],
      ]),
    ),
    createPanel("Strongest receivers", createItemTable(columns, origin.receivers, "Unknown")),
  );
}

/** Return the `receivers` within one extent of the `strongest`, so that the region is legible. */
function selectNeighbourhood(receivers, strongest) {
  for (const axis of strongest.length ? ["latitude", "longitude"] : []) {
    const values = strongest.map((item) => item[axis]);
    const [low, high] = [Math.min(...values), Math.max(...values)];
    receivers = receivers.filter((item) => item[axis] >= 2 * low - high && item[axis] <= 2 * high - low);
  }
  return receivers;
}

function renderPosition({ position, region, unknown_reason, is_archived }) {
  if (!position)
    return createElement(
      "p.warning",
      {},
      `Unknown: ${UNKNOWN_REASONS[is_archived ? "archived" : unknown_reason] ?? getLabel(unknown_reason)}`,
    );
  const axesKm = [position.semi_major_km, position.semi_minor_km].map((km) => (2 * km).toFixed(1));
  return createMetrics(
    createMetric(
      "Latitude, longitude",
      `${position.latitude.toFixed(3)}°, ${position.longitude.toFixed(3)}°`,
    ),
    createMetric("90% region", axesKm.join(" × "), "km, assumes one emitter"),
    createMetric("Strongest in", region),
  );
}

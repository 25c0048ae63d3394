// The activity and emissions views.

import { getJson } from "./api.js";
import { renderLicences } from "./alerts.js";
import {
  createBadge,
  createElement,
  createLink,
  createMetric,
  createPanel,
  createTable,
} from "./dom.js";
import {
  formatCount,
  formatDuration,
  formatMegahertz,
  formatPercent,
  formatTime,
} from "./format.js";
import * as forms from "./forms.js";

const PAGE_SIZE = 200;
const VERDICT_REASONS = {
  active: "A map lists this frequency.",
  idle: "Every frame was observed, and no map lists this frequency.",
  unknown: "No map lists this frequency, but some frames are insufficient, saturated or not saved.",
};

export function showActivity(context) {
  const fields = [
    { name: "frequency", label: "Frequency", hint: "such as 433.92 MHz" },
    { name: "time", label: "Time (UTC)", value: "now", hint: forms.TIME_HINT },
    { name: "tolerance", label: "Time tolerance", value: "1 s", isShort: true },
    { name: "bandwidth", label: "Bandwidth", hint: "one channel", isShort: true },
  ];
  forms.showForm(context, fields, async (values) => {
    if (!values.frequency)
      return [createElement("p.muted", {}, "Was a frequency active at a time?")];
    const answer = await getJson("v1/activity", {
      frequency_hz: forms.parseFrequency(values.frequency),
      bandwidth_hz: forms.parseFrequency(values.bandwidth),
      time: forms.parseTime(values.time, context.live),
      tolerance_s: forms.parseDuration(values.tolerance) / 1000,
    });
    const { low_hz, high_hz } = answer.channel_range;
    return [
      createPanel(
        "Answer",
        createElement(
          "p.verdict",
          {},
          createBadge(answer.verdict),
          " ",
          VERDICT_REASONS[answer.verdict],
        ),
        createElement(
          "div.metrics",
          {},
          createMetric(
            "Frequency",
            `${formatMegahertz(low_hz)}–${formatMegahertz(high_hz)}`,
            "MHz",
          ),
          createMetric("From (UTC)", formatTime(answer.interval.from_time)),
          createMetric("To (UTC)", formatTime(answer.interval.to_time)),
          createMetric("Occupancy", formatPercent(answer.samples.occupancy)),
          createMetric("Coverage", formatPercent(answer.samples.coverage)),
        ),
      ),
      createPanel("Emissions", renderEmissions(answer)),
      createPanel("Licences at that time", renderLicences(answer.licences)),
    ];
  });
}

export function showEmissions(context) {
  const fields = [
    ...forms.listIntervalFields("-1m"),
    ...forms.EDGE_FIELDS,
    { name: "duration", label: "Minimum duration", hint: "such as 500 ms", isShort: true },
  ];
  forms.showForm(context, fields, async (values) => {
    const parameters = {
      ...forms.parseSelection(values, context.live),
      min_duration_s: forms.parseDuration(values.duration) / 1000,
      limit: PAGE_SIZE,
    };
    const getPage = (position) => getJson("v1/emissions", { ...parameters, ...position });
    return [createPanel("Emissions", await forms.createPagedTable(getPage, renderEmissions))];
  });
}

function renderEmissions({ emissions }) {
  const rows = emissions.map((item) => [
    createLink(
      "spectrum",
      { frame: item.start_frame, channel: item.first_channel },
      formatTime(item.start_time),
    ),
    item.ongoing ? createBadge("active", "ongoing") : formatTime(item.end_time),
    formatDuration(1000 * item.duration_s),
    formatMegahertz((item.low_hz + item.high_hz) / 2),
    (item.bandwidth_hz / 1e3).toFixed(1),
    item.peak_score.toFixed(1),
    [
      item.gap_frame_count > 0 &&
        createBadge("insufficient", `${formatCount(item.gap_frame_count)} unobserved frames`),
      item.start_uncertain && createBadge("unknown", "may start earlier"),
      item.end_uncertain && !item.ongoing && createBadge("unknown", "may end later"),
    ],
  ]);
  const headings = [
    "Start (UTC)",
    "End (UTC)",
    ">Duration",
    ">Centre MHz",
    ">Bandwidth kHz",
    ">Peak score σ",
    "Flags",
  ];
  return createTable(headings, rows);
}

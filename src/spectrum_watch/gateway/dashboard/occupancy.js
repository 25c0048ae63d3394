// The occupancy view: a report over an interval, optionally beside an earlier one.

import { getJson } from "./api.js";
import { createBarChart } from "./charts.js";
import {
  createElement,
  createError,
  createLegend,
  createLink,
  createMeter,
  createMetric,
  createMetrics,
  createPanel,
  createTable,
} from "./dom.js";
import { createReportActions } from "./downloads.js";
import {
  formatDuration,
  formatEdges,
  formatInterval,
  formatMegahertz,
  formatPercent,
  formatTime,
  listTicks,
  TIME_STEPS_MS,
} from "./format.js";
import * as forms from "./forms.js";
import { describeEmptyList, renderObservation } from "./observation.js";
import { parseLogDuration } from "./parsing.js";

const PERIODS_MINUTES = [1, 5, 15, 60, 1440];
const MAX_PERIOD_COUNT = 300;
const TOP_CHANNEL_COUNT = 20;
const COLORS = { current: "var(--accent)", busyHour: "#8696ab70", unobserved: "#e0344890" };

const DEFINITIONS = [
  "FCO (frequency channel occupancy): the share of a channel's observed frames in which it was occupied.",
  "FBO (frequency band occupancy): the same share, over all the selected channels together.",
  "Coverage: the share of frames and channels that were observed. The rest is unknown, and never counts as idle.",
];

const formatAxisPercent = (fraction) => `${Number((100 * fraction).toPrecision(4))}%`;

/** A channel that only partial or unresolved maps list ranks by their lower bound. */
const getRankingOccupancy = (item) => item.occupancy || item.partial_occupancy || item.unresolved_occupancy || 0;

function formatOccupancy({ occupancy, partial_occupancy, unresolved_occupancy }) {
  const bounds = Object.entries({ partial: partial_occupancy, saturated: unresolved_occupancy })
    .filter(([, share]) => share != null)
    .map(([name, share]) => ` (${formatPercent(share, 3)} in ${name} maps)`);
  return formatPercent(occupancy, 3) + bounds.join("");
}

export function showOccupancy(context) {
  const { live, root } = context;
  const fields = [
    ...forms.listIntervalFields("-24h"),
    ...forms.EDGE_FIELDS,
    {
      name: "offset",
      label: "Compare with earlier by",
      hint: "such as 1 d",
      parse: parseLogDuration,
      isShort: true,
    },
  ];
  forms.showForm(context, fields, async (values, pinTimes) => {
    const selection = forms.convertSelection(values);
    const offsetFrames = Math.round(values.offset / live.band.framePeriodMs);
    selection.period_minutes = choosePeriod(selection, live);
    const reports = [await getJson("v1/occupancy", selection)];
    let comparisonError = "";
    if (offsetFrames) {
      const { from_frame, to_frame } = reports[0].interval;
      const earlier = { from_frame: from_frame - offsetFrames, to_frame: to_frame - offsetFrames };
      await getJson("v1/occupancy", { ...selection, from_time: null, to_time: null, ...earlier })
        .then((comparison) => reports.push(comparison))
        .catch((error) => (comparisonError = createPanel("Comparison", createError(error))));
    }
    const [report] = reports;
    const width = root.clientWidth - 54;
    const times = forms.formatIntervalFields(report.interval);
    pinTimes(times);
    return [
      createElement(
        "h2.report-title",
        {},
        `Occupancy report, ${formatEdges(report.channel_range)} MHz, ${formatInterval(report.interval)}`,
      ),
      createReportActions(
        { channels: () => report.channels, periods: () => report.periods },
        report.interval,
      ),
      ...reports.map((item, index) =>
        createPanel(
          index ? "Comparison" : "Interval",
          renderTotals(item),
          renderObservation(item),
        ),
      ),
      comparisonError,
      createPanel(
        "Channel occupancy (FCO) by frequency in MHz",
        renderChannelChart(report, live.band, width),
      ),
      createPanel(
        `Band occupancy (FBO) per ${formatDuration(60_000 * report.period_minutes)}, UTC`,
        ...renderPeriodChart(report, live.band, width),
      ),
      createPanel(`Busiest channels, up to ${TOP_CHANNEL_COUNT}`, renderBusiestChannels(reports, times)),
      createPanel(
        "Definitions",
        [...DEFINITIONS, `Detection rule: ${report.detection_rule}`].map((text) =>
          createElement("p.muted", {}, text),
        ),
      ),
    ];
  });
}

function choosePeriod({ from_time, to_time }, live) {
  const startMs = Math.max(
    Date.parse(from_time) || 0,
    live.status.oldest_frame * live.band.framePeriodMs,
  );
  const endMs = Math.min(Date.parse(to_time) || Infinity, live.endFrame * live.band.framePeriodMs);
  return (
    PERIODS_MINUTES.find((minutes) => endMs - startMs <= minutes * 60_000 * MAX_PERIOD_COUNT) ??
    1440
  );
}

function renderTotals({ interval, band, busy_hour: hour }) {
  return createMetrics(
    createMetric("Band occupancy (FBO)", formatPercent(band.occupancy, 3)),
    createMetric("Coverage", formatPercent(band.coverage, 2)),
    hour
      ? createMetric(
          "Busy hour from (UTC)",
          formatTime(hour.from_time).slice(0, 16),
          formatPercent(hour.occupancy, 3),
        )
      : createMetric("Busy hour from (UTC)", "–"),
    createMetric("From (UTC)", formatTime(interval.from_time).slice(0, 19)),
    createMetric("To (UTC)", formatTime(interval.to_time).slice(0, 19)),
  );
}

function renderChannelChart({ channels, channel_range: { low_hz, high_hz } }, band, width) {
  const bars = channels
    .filter((item) => item.occupancy)
    .map(({ channel, occupancy }) => ({
      low: band.getFrequency(channel),
      high: band.getFrequency(channel + 1),
      value: occupancy,
    }));
  const ticks = listTicks(low_hz, high_hz, width / 90).map((hz) => [
    hz,
    Number((hz / 1e6).toFixed(6)),
  ]);
  const layers = [{ bars, color: COLORS.current }];
  return createBarChart({
    width,
    low: low_hz,
    high: high_hz,
    ticks,
    layers,
    formatValue: formatAxisPercent,
  });
}

function renderPeriodChart({ interval, periods, busy_hour }, band, width) {
  const convertToBar = (item) => ({
    low: item.from_frame * band.framePeriodMs,
    high: item.to_frame * band.framePeriodMs,
    value: item.occupancy,
  });
  const { low, high } = convertToBar(interval);
  const textRange = high - low > 86_400_000 ? [5, 16] : [11, high - low > 900_000 ? 16 : 19];
  const ticks = listTicks(low, high, width / 110, TIME_STEPS_MS).map((timeMs) => [
    timeMs,
    formatTime(new Date(timeMs).toISOString()).slice(...textRange),
  ]);
  const layers = [
    { bars: periods.filter((item) => item.occupancy).map(convertToBar), color: COLORS.current },
    {
      bars: busy_hour ? [convertToBar(busy_hour)] : [],
      color: COLORS.busyHour,
      isFullHeight: true,
    },
    {
      bars: periods.filter((item) => item.coverage < 0.95).map(convertToBar),
      color: COLORS.unobserved,
      isFullHeight: true,
    },
  ];
  return [
    createBarChart({ width, low, high, ticks, layers, formatValue: formatAxisPercent }),
    createLegend([
      ["occupancy", COLORS.current],
      ["busy hour", COLORS.busyHour],
      ["coverage under 95%", COLORS.unobserved],
    ]),
  ];
}

function renderBusiestChannels(reports, { from, to }) {
  const getPeak = (items) => Math.max(...items.map(getRankingOccupancy));
  const rows = reports[0].channels
    .map((_, index) => reports.map((report) => report.channels[index]))
    .filter(getPeak)
    .sort((first, second) => getPeak(second) - getPeak(first))
    .slice(0, TOP_CHANNEL_COUNT)
    .map(([item, ...others]) => {
      const centre = `${item.centre_hz} Hz`;
      return [
        createLink(
          "emissions",
          { from, to, low: centre, high: centre },
          formatMegahertz(item.centre_hz),
        ),
        item.channel,
        formatPercent(item.coverage, 2),
        formatOccupancy(item),
        createMeter(item.occupancy ?? 0, "active"),
        ...others.map(formatOccupancy),
      ];
    });
  return createTable(
    ["Centre MHz", ">Channel", ">Coverage", ">Occupancy", "", ">Comparison"].slice(
      0,
      4 + reports.length,
    ),
    rows,
    describeEmptyList(reports[0]),
  );
}

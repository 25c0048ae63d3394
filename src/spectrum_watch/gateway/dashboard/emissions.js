// The activity and emissions views.

import { getJson } from "./api.js";
import { createOriginLink, createRegionField, EXTENT_COLUMNS, listCaveatBadges } from "./columns.js";
import {
  createBadge,
  createElement,
  createItemTable,
  createLink,
  createMetric,
  createMetrics,
  createPanel,
} from "./dom.js";
import {
  convertToIso,
  formatCount,
  formatEdges,
  formatPercent,
  formatTime,
} from "./format.js";
import * as forms from "./forms.js";
import { loadFirstLicenceFrame } from "./licence-history.js";
import { renderLicences } from "./licences.js";
import { describeEmptyList, renderObservation } from "./observation.js";
import { renderListPanel } from "./paging.js";
import {
  createDurationParser,
  parseBandFrequency,
  parseFrequency,
  parseLogDuration,
  parseSavedTime,
} from "./parsing.js";
import { createSpectrumLink } from "./spectrum-link.js";

const PAGE_SIZE = 200;
const MAX_TOLERANCE_DAYS = 1157; // The gateway accepts up to 10^8 s.
const VERDICT_REASONS = {
  active: "A map lists this frequency.",
  idle: "Every frame was observed, and no map lists this frequency.",
  unknown: "No map lists this frequency, but not everything was observed.",
};

export function showActivity(context) {
  const fields = [
    {
      name: "frequency",
      label: "Frequency",
      hint: "such as 433.92 MHz",
      parse: parseBandFrequency,
      isRequired: forms.isSubmitted(context),
    },
    { ...forms.TIME_FIELD, name: "time", label: "Time (UTC)", value: "now", parse: parseSavedTime },
    {
      name: "tolerance",
      label: "Time tolerance",
      value: "1 s",
      parse: createDurationParser(MAX_TOLERANCE_DAYS),
      isShort: true,
    },
    {
      name: "bandwidth",
      label: "Bandwidth",
      hint: "one channel",
      parse: parseFrequency,
      isShort: true,
    },
  ];
  forms.showForm(context, fields, async (values, pinTimes) => {
    if (values.frequency === null)
      return [createElement("p.muted", {}, "Was a frequency active at a time?")];
    const answer = await getJson("v1/activity", {
      frequency_hz: values.frequency,
      bandwidth_hz: values.bandwidth,
      time: convertToIso(values.time),
      tolerance_s: values.tolerance / 1000,
    });
    const { band } = context.live;
    // "Now" looks only back, so its absolute form is the interval's middle with half the tolerance.
    const { from_frame, to_frame } = answer.interval;
    const halfCount = Math.floor((to_frame - 1 - from_frame) / 2);
    pinTimes(
      values.time === null
        ? {
            time: formatTime(band.getTime(to_frame - 1 - halfCount)),
            tolerance: `${halfCount * band.framePeriodMs} ms`,
          }
        : { time: formatTime(convertToIso(values.time)) },
    );
    const frame = values.time === null ? to_frame - 1 : band.getFrame(values.time);
    const hasTable = answer.licences.length > 0 || frame >= (await loadFirstLicenceFrame());
    const selection = {
      ...forms.formatIntervalFields(answer.interval),
      ...forms.formatEdgeFields(answer.channel_range),
    };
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
        createMetrics(
          createMetric("Frequency", formatEdges(answer.channel_range), "MHz"),
          createMetric("From (UTC)", formatTime(answer.interval.from_time)),
          createMetric("To (UTC)", formatTime(answer.interval.to_time)),
          createMetric("Occupancy", formatPercent(answer.samples.occupancy)),
          createMetric("Coverage", formatPercent(answer.samples.coverage)),
        ),
        renderObservation(answer),
      ),
      createPanel(
        "Emissions",
        answer.next_cursor !== null &&
          createElement(
            "p.warning",
            {},
            `Only the first ${answer.emissions.length} are shown. `,
            createLink("emissions", selection, "List all"),
          ),
        renderEmissions(band, answer.emissions, describeEmptyList(answer)),
      ),
      createPanel(
        "Licences at that time",
        hasTable
          ? renderLicences(answer.licences)
          : createElement("p.warning", {}, "Unknown: no licence table had been loaded."),
      ),
    ];
  });
}

export function showEmissions(context) {
  const fields = [
    ...forms.listIntervalFields("-1m"),
    ...forms.EDGE_FIELDS,
    {
      name: "duration",
      label: "Minimum duration",
      hint: "such as 500 ms",
      parse: parseLogDuration,
      isShort: true,
    },
    createRegionField(context.live),
  ];
  forms.showForm(context, fields, async (values, pinTimes) => {
    const parameters = {
      ...forms.convertSelection(values),
      min_duration_s: values.duration / 1000,
      region: values.region,
      limit: PAGE_SIZE,
    };
    const renderItems = renderEmissions.bind(null, context.live.band);
    const page = await getJson("v1/emissions", parameters);
    return [renderListPanel("Emissions", "emissions", parameters, page, pinTimes, renderItems)];
  });
}

function renderEmissions(band, emissions, emptyText) {
  const columns = {
    "Start (UTC)": (item) => createSpectrumLink(band, item, formatTime(item.start_time)),
    ...EXTENT_COLUMNS,
    Origin: createOriginLink,
    Flags: (item) => [
      item.gap_frame_count > 0 &&
        createBadge("insufficient", `${formatCount(item.gap_frame_count)} unobserved frames`),
      ...listCaveatBadges(item),
    ],
  };
  return createItemTable(columns, emissions, emptyText);
}

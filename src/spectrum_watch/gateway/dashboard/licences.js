// The licences view: searches the table in force, and loads a new one.

import { getJson } from "./api.js";
import { ChangeSender } from "./changes.js";
import { createElement, createError, createLink, createPanel, createTable } from "./dom.js";
import { createReportActions, MAX_PRINTED_ROW_COUNT } from "./downloads.js";
import { formatCount, formatTime } from "./format.js";
import { createActionForm, showForm } from "./forms.js";
import { parseFrequency } from "./parsing.js";
import { updateChildren } from "./refresh.js";

const MAX_ROW_COUNT = 500;
const SEARCH_FIELDS = [
  { name: "search", label: "Licence or holder", maxLength: 256 },
  {
    name: "frequency",
    label: "In the channel of",
    hint: "such as 433.92 MHz",
    parse: parseFrequency,
  },
];
const LOAD_FIELDS = [
  { name: "file", label: "CSV file", type: "file" },
  { name: "allowEmpty", label: "Accept a file without licences", type: "checkbox" },
];

export const createNoLicencesNote = () =>
  createElement(
    "p.warning",
    {},
    "Nothing alerts until ",
    createLink("licences", {}, "licences are loaded"),
    ".",
  );

export function showLicences(context) {
  showForm(context, SEARCH_FIELDS, async ({ search, frequency }) => {
    const getLicences = (limit) =>
      getJson("v1/licences", { search, frequency_hz: frequency, limit });
    const list = createElement("div");
    const listAllLicences = async () => (await getLicences(null)).licences;
    const showAllRows = async () => {
      if ((await getLicences(0)).total_count > MAX_PRINTED_ROW_COUNT) {
        throw new Error(`for over ${formatCount(MAX_PRINTED_ROW_COUNT)} rows, save them as CSV`);
      }
      await refresh(MAX_PRINTED_ROW_COUNT);
    };
    const refresh = async (limit = MAX_ROW_COUNT) => {
      const { frame, licences, total_count } = await getLicences(limit);
      if (frame === null) return updateChildren(list, [createNoLicencesNote()]);
      const panel = createPanel(
        `${formatCount(total_count)} licences, loaded ${formatTime(context.live.band.getTime(frame))} UTC`,
        createReportActions({ licences: listAllLicences }, null, showAllRows),
        total_count > licences.length &&
          createElement("p.muted", {}, `Only the first ${formatCount(limit)} are shown.`),
        renderLicences(licences),
      );
      panel.key = "licences"; // Another title must not replace the form of a running action.
      updateChildren(list, [panel]);
    };
    await refresh();
    const sender = new ChangeSender("v1/licences");
    const form = createActionForm(LOAD_FIELDS, {
      Check: () => uploadFile(form, sender, true),
      "Replace all licences": async (_, clearFields) => {
        const report = await uploadFile(form, sender, false);
        clearFields();
        refresh().catch((error) => list.replaceChildren(createError(error)));
        return report;
      },
    });
    return [createElement("div.screen-only", {}, createPanel("Load a register", form)), list];
  });
}

async function uploadFile({ elements }, sender, isDryRun) {
  const [body] = elements.file.files;
  if (!body) throw new Error("choose a CSV file first");
  const parameters = { dry_run: isDryRun, allow_empty: elements.allowEmpty.checked };
  const options = { method: "PUT", body };
  const { answer: report, notice } = isDryRun
    ? { answer: await getJson(sender.path, parameters, options) }
    : await sender.sendChange(parameters, options);
  if (notice) return notice;
  const outcome = isDryRun
    ? "would apply. Nothing was saved"
    : `apply from ${formatTime(report.time)}`;
  const ignored = report.ignored_columns.length
    ? [`Ignored columns: ${report.ignored_columns.join(", ")}`]
    : [];
  return createElement(
    "div",
    {},
    `${formatCount(report.licence_count)} licences ${outcome}.`,
    [...ignored, ...report.warnings].map((text) => createElement("p.warning", {}, text)),
  );
}

export function renderLicences(licences) {
  return createTable(
    ["Licence", "Holder", ">Low MHz", ">High MHz", "Valid from", "Valid until (exclusive)", "Area"],
    licences.map((item) => [
      item.id,
      createElement("span.text", {}, item.holder),
      ...[item.low_hz, item.high_hz].map((edgeHz) => (edgeHz / 1e6).toFixed(5)),
      ...[item.valid_from, item.valid_until].map((time) => formatTime(time ?? "–")),
      item.radius_km
        ? `${item.radius_km} km around ${item.latitude}°, ${item.longitude}°`
        : "everywhere",
    ]),
  );
}

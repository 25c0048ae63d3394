// The licences view: searches the table in force, and loads a new one.

import { getJson } from "./api.js";
import { changeEvents } from "./changes.js";
import { createElement, createError, createLink, createPanel, createTable } from "./dom.js";
import { createReportActions, MAX_PRINTED_ROW_COUNT } from "./downloads.js";
import { formatCount, formatLicenceCount, formatTime } from "./format.js";
import { createActionForm, showForm } from "./forms.js";
import { getLoadForm } from "./licence-load.js";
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

export const createNoLicencesNote = () =>
  createElement(
    "p.warning",
    {},
    "Nothing alerts until ",
    createLink("licences", {}, "licences are loaded"),
    ".",
  );

export function showLicences(context) {
  const { signal } = context;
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
    let [shownCount, latestRequest] = [0, null];
    const loadMore = () => refresh(shownCount + MAX_ROW_COUNT);
    const refresh = async (limit = MAX_ROW_COUNT) => {
      const request = (latestRequest = getLicences(limit));
      await Promise.allSettled([request]);
      if (request !== latestRequest) return;
      const { frame, licences, total_count } = await request;
      shownCount = licences.length;
      if (frame === null) return updateChildren(list, [createNoLicencesNote()]);
      const panel = createPanel(
        `${formatLicenceCount(total_count)}${search || frequency !== null ? " found in the table" : ""}, loaded ${formatTime(context.live.band.getTime(frame))} UTC`,
        createReportActions({ licences: listAllLicences }, null, showAllRows),
        total_count > shownCount &&
          createElement("p.muted", {}, `Only the first ${formatCount(shownCount)} are shown.`),
        renderLicences(licences),
        total_count > shownCount && createActionForm([], { "Load more": loadMore }),
      );
      panel.key = "licences"; // Another title must not replace the form of a running action.
      updateChildren(list, [panel]);
    };
    const handleSaved = () => refresh().catch((error) => list.replaceChildren(createError(error)));
    changeEvents.addEventListener("saved", handleSaved, { signal });
    await refresh();
    signal.throwIfAborted(); // The form belongs to the view that is open.
    const loadPanel = createPanel("Load a register", getLoadForm());
    return [createElement("div.screen-only", {}, loadPanel), list];
  });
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

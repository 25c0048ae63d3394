// The incidents view: a filtered list, or one incident with its origin, history and actions.

import { getJson } from "./api.js";
import { ChangeSender } from "./changes.js";
import { createRegionField, EXTENT_COLUMNS, listCaveatBadges } from "./columns.js";
import { confirmAction } from "./confirmation.js";
import {
  createBadge,
  createElement,
  createError,
  createItemTable,
  createLink,
  createPanel,
} from "./dom.js";
import { downloadFile } from "./downloads.js";
import { moveDrafts } from "./drafts.js";
import { formatCount, formatDuration, formatInterval, formatTime } from "./format.js";
import * as forms from "./forms.js";
import { getLabel } from "./labels.js";
import { loadEnforcementPage } from "./licence-history.js";
import { createNoLicencesNote } from "./licences.js";
import { describeEmptyList, renderObservation } from "./observation.js";
import { renderOrigin } from "./origin.js";
import { renderPagedList } from "./paging.js";
import { createDurationParser } from "./parsing.js";
import { createRefreshedElement } from "./refresh.js";
import { createSpectrumLink } from "./spectrum-link.js";

const PAGE_SIZE = 200;
const STATES = ["new", "acknowledged", "suppressed"];
const SORT_KEYS = ["start", "end", "duration", "frequency", "score", "alerts"];
const ID_PATTERN = /^\d{1,15}-\d{1,7}$/;
const MAX_SUPPRESSION_DAYS = 366;
const ACTION_FIELDS = [
  { name: "note", label: "Note", parse: parseNote, maxLength: 4000 },
  {
    name: "duration",
    label: "Suppress its channels for",
    hint: "such as 2 h",
    parse: parseSuppression,
    isShort: true,
  },
];
const ACTIONS = {
  Acknowledge: "acknowledge",
  "Add note": "annotate",
  Suppress: "suppress",
  Reopen: "reopen",
};

function parseNote(text, actionLabel) {
  if (!text && ACTIONS[actionLabel] === "annotate") throw new Error("enter the text to add");
  return text;
}

function parseSuppression(text, actionLabel) {
  if (!text || !(actionLabel in ACTIONS)) return null;
  if (ACTIONS[actionLabel] !== "suppress") {
    throw new Error(`a duration applies only to Suppress; clear it to use ${actionLabel}`);
  }
  const durationMs = createDurationParser(MAX_SUPPRESSION_DAYS)(text);
  if (!durationMs) throw new Error("must be longer than 0 s");
  return durationMs;
}

export function showIncidents(context) {
  if (context.query.alert) return openAlertIncident(context);
  if (context.query.id) return showIncident(context);
  const listOptions = (names) => names.map((name) => [name, name]);
  const fields = [
    ...forms.listIntervalFields("-24h"),
    ...forms.EDGE_FIELDS,
    createRegionField(context.live),
    { name: "state", label: "State", options: [["", "not suppressed"], ...listOptions(STATES)] },
    { name: "sort", label: "Sort by", options: listOptions(SORT_KEYS) },
    {
      name: "order",
      label: "Order",
      options: [
        ["desc", "descending"],
        ["asc", "ascending"],
      ],
    },
  ];
  forms.showForm(context, fields, async (values, pinTimes) => {
    const { region, state, sort, order } = values;
    const parameters = {
      ...forms.convertSelection(values),
      region,
      state,
      sort,
      order,
      limit: PAGE_SIZE,
    };
    const page = await loadEnforcementPage("incidents", parameters);
    const times = forms.formatIntervalFields(page.interval);
    const isLive = values.to === null;
    pinTimes(isLive ? { from: times.from } : times);
    const elements = isLive
      ? [followIncidents(parameters, context.query, context)]
      : renderPagedList("incidents", parameters, page, renderIncidents);
    return [createPanel(`Incidents, ${isLive ? "live" : formatInterval(page.interval)}`, ...elements)];
  });
}

/**
 * Return an element that keeps showing the first page, and passes each one to `handlePage`.
 * `query` holds the same filters for a link.
 */
export function followIncidents(parameters, query, context, handlePage = null) {
  const render = async () => {
    const page = await loadEnforcementPage("incidents", { limit: PAGE_SIZE, ...parameters });
    handlePage?.(page);
    if (!page.licences_loaded) return [createNoLicencesNote()];
    const link = createLink(
      "incidents",
      { ...query, ...forms.formatIntervalFields(page.interval) },
      "List, save or print all",
    );
    return [
      renderIncidents(page.incidents, describeEmptyList(page)),
      createElement(
        "p.muted",
        { key: "count" },
        `${page.incidents.length} of ${formatCount(page.total_count)}. `,
        link,
      ),
      renderObservation(page),
    ];
  };
  return createRefreshedElement(render, context);
}

function renderIncidents(incidents, emptyText) {
  const columns = {
    "Start (UTC)": ({ id, start_time }) => createLink("incidents", { id }, formatTime(start_time)),
    ...EXTENT_COLUMNS,
    ">Alerts": (item) => formatCount(item.alert_count),
    State: (item) => [
      createBadge(item.state),
      item.suppressed_until && `until ${formatTime(item.suppressed_until)} `,
      item.hop_channel_count > 0 &&
        createBadge("unknown", `hopping on ${formatCount(item.hop_channel_count)} channels`),
      ...listCaveatBadges(item),
    ],
  };
  return createItemTable(columns, incidents, emptyText);
}

/** Replace the view with the incident that holds the alert, once the gateway has grouped it. */
function openAlertIncident({ root, live, query, signal }) {
  if (!ID_PATTERN.test(query.alert)) return root.append(createIdError(query.alert, "alert"));
  const openIncident = async () => {
    const { id } = await getJson(`v1/incidents/alert-${query.alert}`);
    if (!signal.aborted) location.replace(createLink("incidents", { id }).href);
    return [];
  };
  root.append(createRefreshedElement(openIncident, { live, signal }));
}

const createIdError = (text, noun) =>
  createError({ message: `"${text}" is not an ${noun} id, such as 179938080012-17.` });

function showIncident({ root, live, query, signal }) {
  if (!ID_PATTERN.test(query.id)) return root.append(createIdError(query.id, "incident"));
  const path = `v1/incidents/${query.id}`;
  const sender = new ChangeSender(`${path}/actions`);
  const createAction =
    (action) =>
    async ({ note, duration }, clearFields) => {
      const body = { action, note, duration_s: duration && duration / 1000 };
      // After a merge, `query.id` names only a part of the incident that is shown.
      const { incidentId, suppressedUntil } = root.querySelector("[data-incident-id]").dataset;
      if (action === "acknowledge" && suppressedUntil) {
        const warning = `This ends its suppression, which would last until ${formatTime(suppressedUntil)}.`;
        await confirmAction("Acknowledge a suppressed incident?", [warning], "Acknowledge anyway");
      }
      sender.path = `v1/incidents/${incidentId}/actions`;
      const { answer, notice } = await sender.postJson(body, ({ actions }) =>
        actions.findLast((item) => item.action === action),
      );
      const state = `The incident's state is ${answer.state}.`;
      if (notice && action !== "annotate") return `${notice} ${state}`; // Nothing overrides a note.
      clearFields();
      return `Saved: ${getLabel(action)}. ${state}`;
    };
  const actions = Object.fromEntries(
    Object.entries(ACTIONS).map(([label, action]) => [label, createAction(action)]),
  );
  actions["Download evidence"] = () => downloadFile(`${path}/evidence`);
  const historyColumns = {
    "Time (UTC)": (item) => formatTime(item.time),
    By: (item) => item.author,
    Action: ({ action, duration_s }) =>
      getLabel(action) + (duration_s ? ` for ${formatDuration(1000 * duration_s)}` : ""),
    Note: (item) => createElement("span.text", {}, item.note),
  };
  let draftMove = null;
  const renderDetails = async () => {
    const incident = await getJson(path);
    await (draftMove ??= moveDrafts(path, async (subject) => {
      return subject.startsWith("v1/incidents/") && (await getJson(subject)).id === incident.id;
    }));
    const panel = createPanel(
      `Incident ${incident.id}`,
      renderIncidents([incident]),
      createElement("p", {}, createSpectrumLink(live.band, incident, "Show in the waterfall")),
      forms.createActionForm(ACTION_FIELDS, actions, path),
      createItemTable(historyColumns, incident.actions, "Nobody has acted on it."),
    );
    panel.key = path; // A merge can change `incident.id`, and must not replace the form.
    Object.assign(panel.dataset, { incidentId: incident.id, suppressedUntil: incident.suppressed_until ?? "" });
    return [panel, await renderOrigin(incident.origin)];
  };
  root.append(createRefreshedElement(renderDetails, { live, signal }));
}

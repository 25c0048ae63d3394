// Query forms. A form's values live in the URL's fragment, so every answer has a link.

import { createElement } from "./dom.js";

const UNIT_HZ = { hz: 1, khz: 1e3, mhz: 1e6, ghz: 1e9 };
const UNIT_MS = { ms: 1, s: 1000, m: 60_000, min: 60_000, h: 3_600_000, d: 86_400_000 };
const TIME_PATTERN =
  /^(\d{4}-\d\d-\d\d)(?:[T ](\d\d:\d\d(?::\d\d(?:\.\d+)?)?))? ?(Z|[+-]\d\d:\d\d)?$/;

export const TIME_HINT = "YYYY-MM-DD hh:mm:ss or -15m";
export const EDGE_FIELDS = [
  { name: "low", label: "Low frequency", hint: "such as 430 MHz", isShort: true },
  { name: "high", label: "High frequency", hint: "such as 440 MHz", isShort: true },
];

export const listIntervalFields = (start) => [
  { name: "from", label: "From (UTC)", value: start, hint: TIME_HINT },
  { name: "to", label: "To (UTC)", value: "now", hint: TIME_HINT },
];

function parseQuantity(text, units, example) {
  if (!text) return null;
  const match = /^(\d+(?:\.\d+)?) ?([a-z]+)$/.exec(text.toLowerCase());
  if (!match || !Object.hasOwn(units, match[2])) {
    throw new Error(`"${text}" needs a number and a unit, such as ${example}`);
  }
  return Number((match[1] * units[match[2]]).toPrecision(15));
}

export const parseFrequency = (text) => parseQuantity(text, UNIT_HZ, "433.92 MHz");
export const parseDuration = (text) =>
  parseQuantity(text, UNIT_MS, "500 ms, 30 s, 15 m, 2 h or 7 d");

/** Return RFC 3339, or null for the latest map. Every time field's label says UTC. */
export function parseTime(text, live) {
  if (!text || text === "now") return null;
  if (text.startsWith("-"))
    return new Date(live.getTime() - parseDuration(text.slice(1))).toISOString();
  const [, date, clock = "00:00", zone = "Z"] = TIME_PATTERN.exec(text.toUpperCase()) ?? [];
  const time = new Date(`${date}T${clock}${zone}`);
  // `Date` turns 30 February into a day of March.
  if (Number.isNaN(time.getTime()) || !new Date(date).toISOString().startsWith(date)) {
    throw new Error(`"${text}" is not a time such as 2027-01-08 14:30:00, -15m or now`);
  }
  return time.toISOString();
}

export const parseSelection = (values, live) => ({
  from_time: parseTime(values.from, live),
  to_time: parseTime(values.to, live),
  low_hz: parseFrequency(values.low),
  high_hz: parseFrequency(values.high),
});

/** Show a form, and under it the elements that `renderAnswer(values)` resolves to. */
export async function showForm({ name, root, query }, fields, renderAnswer) {
  const values = Object.fromEntries(
    fields.map((field) => [field.name, (query[field.name] ?? field.value ?? "").trim()]),
  );
  const form = createElement(
    "form.panel",
    {},
    fields.map((field) => createField(field, values[field.name])),
    createElement("button.primary", {}, "Show"),
  );
  form.onsubmit = (event) => {
    event.preventDefault();
    history.pushState(null, "", `#${name}?${new URLSearchParams(new FormData(form))}`);
    dispatchEvent(new Event("hashchange"));
  };
  const answer = createElement("div.stack", {}, createElement("p.muted", {}, "Loading…"));
  root.append(form, answer);
  try {
    answer.replaceChildren(...(await renderAnswer(values)));
  } catch (error) {
    answer.replaceChildren(createError(error));
  }
}

export const createError = (error) => createElement("p.error", { role: "alert" }, error.message);

/** Return a table of a paged list, with a button that appends the next page. */
export async function createPagedTable(getPage, renderPage) {
  let page = await getPage({});
  const table = renderPage(page);
  const button = createElement("button", { hidden: page.next_cursor === null }, "Load more");
  const footer = createElement("p", {}, button);
  button.onclick = async () => {
    button.disabled = true;
    try {
      const { from_frame, to_frame } = page.interval;
      const interval = { from_frame, to_frame, from_time: null, to_time: null };
      page = await getPage({ ...interval, cursor: page.next_cursor });
      const body = container.querySelector("tbody");
      if (body) body.append(...renderPage(page).querySelectorAll("tbody tr"));
      else container.firstChild.replaceWith(renderPage(page));
      footer.replaceChildren(button);
    } catch (error) {
      footer.replaceChildren(button, createError(error));
    }
    Object.assign(button, { disabled: false, hidden: page.next_cursor === null });
  };
  const container = createElement("div", {}, table, footer);
  return container;
}

function createField({ name, label, hint = "", isShort = false, options = null }, value) {
  const control = options
    ? createElement(
        "select",
        { name },
        options.map(([key, text]) => createElement("option", { value: key }, text)),
      )
    : createElement(isShort ? "input.short" : "input", { name, placeholder: hint });
  control.value = value;
  return createElement("label", {}, createElement("span", {}, label), control);
}

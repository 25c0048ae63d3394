// Forms. A query's values live in the URL's fragment, so every answer has a link.
// A field is `{name, label, value, hint, parse, after, options, type, isShort, isTime}`, where
// `after` is the field whose value it must not precede.

import { createElement, createError } from "./dom.js";
import { convertToIso, formatTime } from "./format.js";
import { parseBandFrequency, parseEndTime, parseStartTime } from "./parsing.js";

export const TIME_FIELD = { hint: "YYYY-MM-DD hh:mm:ss or -15m", isTime: true };
const FREQUENCY_FIELD = { parse: parseBandFrequency, isShort: true };
export const EDGE_FIELDS = [
  { ...FREQUENCY_FIELD, name: "low", label: "Low frequency", hint: "such as 430 MHz" },
  {
    ...FREQUENCY_FIELD,
    name: "high",
    label: "High frequency",
    hint: "such as 440 MHz",
    after: "low",
  },
];

export const listIntervalFields = (start) => [
  { ...TIME_FIELD, name: "from", label: "From (UTC)", value: start, parse: parseStartTime },
  {
    ...TIME_FIELD,
    name: "to",
    label: "To (UTC)",
    value: "now",
    parse: parseEndTime,
    after: "from",
  },
];

/** Return the API's parameters for the values of the interval and edge fields. */
export const convertSelection = ({ from, to, low, high }) => ({
  from_time: convertToIso(from),
  to_time: convertToIso(to),
  low_hz: low,
  high_hz: high,
});

export function createField(
  { name, label, hint = "", isShort, options, type = "text" },
  value = "",
) {
  const createOption = ([key, text]) => createElement("option", { value: key }, text);
  const control = options
    ? createElement("select", { name }, options.map(createOption))
    : createElement(isShort ? "input.short" : "input", { name, type, placeholder: hint });
  if (value) control.value = value;
  return createElement("label", {}, createElement("span", {}, label), control);
}

/** Return the parsed values by name, or null after marking each field that is refused. */
export function readFields(form, fields, live) {
  for (const message of form.querySelectorAll(".error")) message.remove();
  const values = {};
  for (const { name, label, parse = String, after, isTime } of fields) {
    const control = form.elements[name];
    control.ariaInvalid = null;
    try {
      const value = (values[name] = parse(control.value.trim(), live));
      if (
        value !== null &&
        values[after] != null &&
        (isTime ? value <= values[after] : value < values[after])
      ) {
        const other = fields.find((field) => field.name === after);
        throw new Error(`must be ${isTime ? "later than" : "at least"} ${other.label}`);
      }
    } catch (error) {
      control.ariaInvalid = true;
      form.append(createError({ message: `${label}: ${error.message}` }));
    }
  }
  const firstInvalid = form.querySelector("[aria-invalid]");
  firstInvalid?.focus();
  return firstInvalid ? null : values;
}

/**
 * Show a form, and under it the elements that `renderAnswer(values, pinTimes)` resolves to.
 * `pinTimes` puts the answer's absolute times in the URL, while the form keeps what was typed.
 */
export async function showForm({ name, root, query, live, signal }, fields, renderAnswer) {
  const form = createElement(
    "form.panel",
    {},
    fields.map((field) => createField(field, query[field.name] ?? field.value)),
    createElement("button.primary", {}, "Show"),
  );
  const getTexts = () => Object.fromEntries(new FormData(form));
  const buildFragment = (texts) => `#${name}?${new URLSearchParams(texts)}`;
  form.onsubmit = (event) => {
    event.preventDefault();
    history.pushState(null, "", buildFragment(getTexts()));
    dispatchEvent(new Event("hashchange"));
  };
  const answer = createElement("div.stack");
  root.append(form, answer);
  const [texts, values] = [getTexts(), readFields(form, fields, live)];
  if (!values) return;
  const pinTimes = (times) => {
    if (!signal.aborted) history.replaceState(null, "", buildFragment({ ...texts, ...times }));
  };
  answer.append(createElement("p.muted", {}, "Loading…"));
  const elements = await renderAnswer(values, pinTimes).catch((error) => [createError(error)]);
  answer.replaceChildren(...elements.filter(Boolean));
}

/** Return the texts of the interval fields that select the API's `interval`. */
export const formatIntervalFields = ({ from_time, to_time }) => ({
  from: formatTime(from_time),
  to: formatTime(to_time),
});

export const formatEdgeFields = ({ low_hz, high_hz }) => ({
  low: `${low_hz / 1e6} MHz`,
  high: `${high_hz / 1e6} MHz`,
});

/**
 * Return a form with a button for each entry of `actions`. An action gets the parsed values and the
 * form; the form shows what it resolves to, or its error.
 */
export function createActionForm(fields, actions) {
  const output = createElement("output");
  const buttons = Object.keys(actions).map((value) => createElement("button", { value }, value));
  const controls = fields.map((field) => createField(field));
  const form = createElement(
    "form.actions",
    { key: String(Object.keys(actions)) },
    controls,
    buttons,
    output,
  );
  form.onsubmit = async (event) => {
    event.preventDefault();
    const values = !form.ariaBusy && readFields(form, fields);
    if (!values) return;
    form.ariaBusy = true;
    output.replaceChildren("Working…");
    try {
      output.replaceChildren((await actions[event.submitter.value](values, form)) ?? "");
    } catch (error) {
      output.replaceChildren(
        createError({ message: `${event.submitter.value} failed: ${error.message}` }),
      );
    }
    form.ariaBusy = null;
  };
  return form;
}

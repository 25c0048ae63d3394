// Forms. A query's values live in the URL's fragment, so every answer has a link.
// A field is `{name, label, value, hint, parse, after, options, type, maxLength, isRequired, isShort,
// isTime}`, where `after` is the field whose value it must not precede.

import { CancellationError } from "./confirmation.js";
import { createElement, createError, ignoreRepeatedPresses } from "./dom.js";
import { bindDraft, clearSavedText } from "./drafts.js";
import { convertToIso, formatCount, formatTime } from "./format.js";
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

function parseControl(control, { parse = String, maxLength = Infinity, isRequired }, context) {
  const text = control.value.trim();
  const { length } = [...text]; // The gateway counts code points.
  if (control.selectedIndex === -1) throw new Error("the link's value is not one of the options");
  if (isRequired && !text) throw new Error(`enter a value, ${control.placeholder}`);
  if (length > maxLength) {
    throw new Error(`${formatCount(length)} characters exceed the limit of ${formatCount(maxLength)}`);
  }
  return parse(text, context);
}

export function clearErrors(form) {
  for (const message of form.querySelectorAll(".error")) message.remove();
  for (const control of form.elements) control.ariaInvalid = null;
}

const focusInvalidField = (form) => form.querySelector("[aria-invalid]").focus();

/**
 * Return the parsed values by name, or null after marking each field that is refused.
 * `context` is the second argument of each field's `parse`.
 */
export function readFields(form, fields, context) {
  clearErrors(form);
  const values = {};
  for (const { name, label, after, isTime, ...rules } of fields) {
    const control = form.elements[name];
    try {
      const value = (values[name] = parseControl(control, rules, context));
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
      const message = createError({ message: `${label}: ${error.message}` });
      form.append(message);
      const removeError = () => {
        message.remove();
        control.ariaInvalid = null;
      };
      control.addEventListener("input", removeError, { once: true });
    }
  }
  return form.querySelector("[aria-invalid]") ? null : values;
}

export const isSubmitted = ({ query }) => Object.keys(query).length > 0;

/**
 * Show a form, and under it the elements that `renderAnswer(values, pinTimes)` resolves to.
 * `pinTimes` puts the answer's absolute times in the URL, while the form keeps what was typed.
 * While a field differs from the one that was answered, the answer and its actions are disabled.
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
    const focusedIndex = [...form.elements].indexOf(document.activeElement);
    history.pushState(null, "", buildFragment(getTexts()));
    dispatchEvent(new Event("hashchange"));
    const nextForm = root.querySelector("form");
    if (!nextForm.contains(document.activeElement)) nextForm.elements[focusedIndex]?.focus();
  };
  const answer = createElement("div.stack");
  const editNote = createElement(
    "p.warning",
    { role: "status", hidden: true },
    "The fields have changed. Press Show to update the answer below.",
  );
  root.append(form, editNote, answer);
  const [texts, values] = [getTexts(), readFields(form, fields, live)];
  if (!values) return focusInvalidField(form);
  form.oninput = () => {
    answer.inert = buildFragment(getTexts()) !== buildFragment(texts);
    editNote.hidden = !answer.inert;
  };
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
 * Return a form with a button for each entry of `actions`. Only its button starts an action, and
 * each field's `parse` gets that button's label. An action gets the parsed values, and a function
 * to call once it is saved, which clears the fields not edited since. The form shows what the action
 * resolves to, or its error, until a field is edited. With a `draftSubject`, texts are kept as drafts.
 */
export function createActionForm(fields, actions, draftSubject = null) {
  const output = createElement("output");
  const labels = fields.map((field) => createField(field));
  const controls = labels.map((label) => label.lastChild);
  // Enter in a field activates a form's first button, so that one has no action.
  const defaultButton = createElement("button", { hidden: true });
  const buttons = Object.keys(actions).map((value) => createElement("button", { value }, value));
  const key = String(Object.keys(actions));
  const form = createElement("form.actions", { key }, labels, defaultButton, buttons, output);
  ignoreRepeatedPresses(form);
  /** The button whose action was saved last. It is inactive until the user enters a field. */
  let savedLabel = null;
  let isEditedSinceSubmit = false;
  for (const control of controls) {
    if (draftSubject) bindDraft(control, draftSubject);
    control.addEventListener("focus", () => (savedLabel = null));
    control.addEventListener("input", () => {
      [savedLabel, isEditedSinceSubmit] = [null, true];
      if (!form.ariaBusy) output.replaceChildren();
    });
  }
  const setBusy = (isBusy) => {
    form.ariaBusy = isBusy || null;
    for (const button of buttons) button.ariaDisabled = isBusy || null;
  };
  form.onsubmit = async (event) => {
    event.preventDefault();
    if (form.ariaBusy) return;
    const label = event.submitter?.value;
    if (!label) return output.replaceChildren("Choose an action with its button.");
    if (label === savedLabel) {
      return output.replaceChildren(
        `Not saved again: ${label} has just been saved. To repeat it, select a field first.`,
      );
    }
    [savedLabel, isEditedSinceSubmit] = [null, false];
    output.replaceChildren();
    const values = readFields(form, fields, label);
    if (!values) return focusInvalidField(form);
    const [fragment, texts] = [location.hash, controls.map((control) => control.value)];
    const clearFields = () => {
      if (!isEditedSinceSubmit) savedLabel = label;
      for (const [index, control] of controls.entries()) {
        if (control.type === "checkbox") control.checked = false;
        else clearSavedText(control, texts[index]);
      }
    };
    setBusy(true);
    output.replaceChildren(`${label}: working…`);
    output.replaceChildren(await runAction(label, () => actions[label](values, clearFields)));
    if (isEditedSinceSubmit && output.textContent) output.prepend("For the previous input: ");
    setBusy(false);
    if (!form.isConnected && output.textContent) showDetachedOutcome(output, fragment);
  };
  return form;
}

/** Return the text or element that reports the outcome of `action`. */
async function runAction(label, action) {
  try {
    return (await action()) ?? "";
  } catch (error) {
    if (error instanceof CancellationError) return `${label} was cancelled. Nothing was saved.`;
    return createError({ message: `${label} failed: ${error.message}` });
  }
}

/** Show the `output` of an action that ended after the user left the view at `fragment`. */
function showDetachedOutcome(output, fragment) {
  const outcome = createElement(
    "div",
    {},
    createElement("button", { onclick: () => outcome.remove() }, "Dismiss"),
    createElement("a", { href: fragment }, "Return"),
    output,
  );
  document.getElementById("outcomes").append(outcome);
}

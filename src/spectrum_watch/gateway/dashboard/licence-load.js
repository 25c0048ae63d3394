// The form that checks a licence register, and replaces the licences with it.

import { getJson } from "./api.js";
import { ChangeSender } from "./changes.js";
import { createElement } from "./dom.js";
import { formatCount, formatLicenceCount, formatTime } from "./format.js";
import { createActionForm } from "./forms.js";
import { ChoiceTable } from "./licence-choices.js";

const FIELDS = [
  { name: "file", label: "CSV file", type: "file" },
  { name: "allowEmpty", label: "Accept a file without licences", type: "checkbox" },
];

let loadForm = null;

/** Return the page's one form, so that a search or another view keeps its file and choices. */
export function getLoadForm() {
  // The output of an action that ended in another view has moved to the page's outcomes.
  if (!loadForm?.querySelector("output")) loadForm = createLoadForm();
  return loadForm;
}

function createLoadForm() {
  const sender = new ChangeSender("v1/licences");
  const choiceTable = new ChoiceTable();
  const form = createActionForm(FIELDS, {
    Check: () => submitFile(true),
    "Replace all licences": async (_, clearFields) => {
      const outcome = await submitFile(false);
      clearFields();
      if (!form.elements.file.files.length) choiceTable.reset();
      return outcome;
    },
  });
  const { file: fileInput, allowEmpty } = form.elements;
  const listInputs = () => [fileInput.files[0], allowEmpty.checked, choiceTable.encodeChoices()];
  form.append(choiceTable.element);
  fileInput.addEventListener("input", () => choiceTable.clearTerms());
  choiceTable.element.oninput = () => form.ariaBusy || form.querySelector("output").replaceChildren();

  /** Return the outcome. A check has none if an input changed before its response. */
  async function submitFile(isDryRun) {
    const inputs = listInputs();
    const [body, allow_empty, choices] = inputs;
    if (!body) throw new Error("choose a CSV file first");
    if (!(await isReadable(body))) {
      fileInput.value = "";
      throw new Error(`${body.name} has changed since it was chosen, so choose it again`);
    }
    const parameters = { dry_run: isDryRun, allow_empty, choices };
    const options = { method: "PUT", body };
    const request = isDryRun
      ? getJson(sender.path, parameters, options).then((answer) => ({ answer }))
      : sender.sendChange(parameters, options);
    const { answer, notice, error } = await request.catch((error) => ({ error }));
    const isCurrent = listInputs().every((value, index) => value === inputs[index]);
    if (isDryRun && !isCurrent) return "";
    const reading = answer ?? error.body;
    if (isCurrent && reading?.terms) choiceTable.showTerms(reading);
    if (error) throw reading?.terms ? new Error(describeRefusal(reading, body.name)) : error;
    return notice || renderReport(answer, body.name);
  }

  return form;
}

/** A browser refuses to read a file that changed on disk after it was chosen. */
async function isReadable(file) {
  try {
    const reader = file.stream().getReader();
    await reader.read();
    await reader.cancel();
    return true;
  } catch {
    return false;
  }
}

function describeRefusal({ problem, terms, is_empty }, fileName) {
  const count = terms.filter((term) => term.problem).length;
  const noun = count > 1 ? "choices" : "choice";
  if (count) return `${fileName} needs ${formatCount(count)} more ${noun} in the table below`;
  const remedy = is_empty ? `. To remove every licence, select "${FIELDS[1].label}"` : "";
  return `${fileName}: ${problem}${remedy}`;
}

function renderReport({ licence_count, time, ignored_columns, warnings }, fileName) {
  const outcome = time ? `${licence_count === 1 ? "applies" : "apply"} from ${formatTime(time)}` : "would apply. Nothing was saved";
  const ignored = ignored_columns.length ? [`Ignored columns: ${ignored_columns.join(", ")}`] : [];
  return createElement(
    "div",
    {},
    `${fileName}: ${formatLicenceCount(licence_count)} ${outcome}.`,
    [...ignored, ...warnings].map((text) => createElement("p.warning", {}, text)),
  );
}

// The meaning of each column, status and placeholder of a licence register, as form controls.

import { createElement, createTable } from "./dom.js";

const UNRECOGNIZED_PROBLEM = "is not recognized";
const KINDS = {
  column: { label: "Column", group: "columns" },
  status: { label: "Status", group: "statuses" },
  placeholder: { label: "Placeholder", group: "placeholders" },
};
const MEANING_LABELS = {
  ignore: "ignore this column",
  empty: "an empty cell",
  date: "the date as written",
};

const getKey = ({ kind, text }) => `${kind} ${text}`;

export class ChoiceTable {
  element = createElement("div.choices");
  /** The terms of the chosen file, each with its `select`. */
  #rows = [];
  /** By key, what the user selected. It is offered again if a corrected file needs that choice. */
  #selections = new Map();

  clearTerms() {
    this.#rows = [];
    this.element.replaceChildren();
  }

  reset() {
    this.clearTerms();
    this.#selections.clear();
  }

  /** Return the API's `choices`: what the user selected, but no recognized or reused meaning. */
  encodeChoices() {
    const rows = this.#rows.filter(({ select }) => select.value);
    const listEntries = (kind) =>
      rows.filter(({ term }) => term.kind === kind).map((row) => [row.term.text, row.select.value]);
    const groups = Object.entries(KINDS).map(([kind, { group }]) => [
      group,
      Object.fromEntries(listEntries(kind)),
    ]);
    return JSON.stringify(Object.fromEntries(groups));
  }

  /** Show the `terms` of a report or a refusal. A refusal without any keeps the table. */
  showTerms({ terms, meanings }) {
    if (!terms.length) return;
    this.#rows = terms.map((term) => ({ term, select: this.#createSelect(term, meanings) }));
    const unrecognized = this.#rows.filter(({ term }) => term.problem === UNRECOGNIZED_PROBLEM);
    const ignoreRemaining = () => {
      for (const { select } of unrecognized.filter(({ select }) => !select.value)) {
        select.value = "ignore";
        select.dispatchEvent(new Event("input", { bubbles: true }));
      }
    };
    const table = createTable(
      ["Kind", "In the file", "Examples", "Read as", "Note"],
      this.#rows.map(({ term, select }) => [
        KINDS[term.kind].label,
        createElement("span.text", {}, term.text),
        createElement("span.text", {}, describeSamples(term)),
        select,
        createElement(`span.text.${term.problem ? "warning" : "muted"}`, {}, describeOrigin(term)),
      ]),
    );
    this.element.replaceChildren(table);
    if (unrecognized.length > 1) {
      const label = "Ignore the remaining unrecognized columns";
      this.element.append(createElement("button", { type: "button", onclick: ignoreRemaining }, label));
    }
  }

  #createSelect(term, meanings) {
    const isStated = term.author !== null && !term.is_reused;
    const createOption = (value, text = MEANING_LABELS[value] ?? value) =>
      createElement("option", { value }, text);
    const defaultText =
      term.problem || isStated ? "choose…" : (MEANING_LABELS[term.meaning] ?? term.meaning);
    const select = createElement(
      "select",
      { ariaLabel: `${KINDS[term.kind].label} ${term.text}` },
      createOption("", defaultText),
      createElement("hr"),
      meanings[term.kind].map((value) => createOption(value)),
    );
    if (term.problem || isStated) select.value = this.#selections.get(getKey(term)) ?? "";
    select.oninput = () => this.#selections.set(getKey(term), select.value);
    return select;
  }
}

const describeSamples = ({ kind, samples, line }) =>
  kind === "column" ? samples.join(" · ") : `in ${samples.join(", ")}, first in line ${line}`;

function describeOrigin({ problem, author, is_reused }) {
  if (problem) return problem;
  if (is_reused) return `chosen earlier by ${author}`;
  return author === null ? "recognized" : "your choice";
}

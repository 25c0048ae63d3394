// DOM construction. Strings always become text nodes, so no user's text is parsed as HTML.

import { getLabel } from "./labels.js";

/** `selector` is a tag name followed by any `.class` names. */
export function createElement(selector, properties = {}, ...children) {
  const [tagName, ...classNames] = selector.split(".");
  const element = Object.assign(document.createElement(tagName), properties);
  element.classList.add(...classNames);
  element.append(...children.flat().filter((child) => child != null && child !== false));
  return element;
}

export function createSvgElement(tagName, attributes = {}, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat());
  return element;
}

/** A heading that starts with ">" marks a right-aligned column. `keys` identify rows across refreshes. */
export function createTable(headings, rows, emptyText = "None", keys = []) {
  if (!rows.length) return createElement("p.muted", {}, emptyText);
  const createRow = (tagName, cells, key) =>
    createElement(
      "tr",
      { key },
      cells.map((cell, index) =>
        createElement(headings[index].startsWith(">") ? `${tagName}.number` : tagName, {}, cell),
      ),
    );
  const labels = headings.map((heading) => heading.replace(">", ""));
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", labels)),
    createElement(
      "tbody",
      {},
      rows.map((cells, index) => createRow("td", cells, keys[index])),
    ),
  );
}

/** Return a table of API objects. `columns` maps each heading to a function that gives its cell. */
export function createItemTable(columns, items, emptyText) {
  const rows = items.map((item) => Object.values(columns).map((getCell) => getCell(item)));
  const keys = items.map((item) => item.id);
  return createTable(Object.keys(columns), rows, emptyText, keys);
}

export const createError = (error) => createElement("p.error", { role: "alert" }, error.message);

export const createMetrics = (...metrics) => createElement("div.metrics", {}, ...metrics);

export const createBadge = (state, text = getLabel(state)) =>
  createElement(`span.badge.${state}`, {}, text);

export const createPanel = (title, ...children) =>
  createElement("section.panel", { key: title }, createElement("h2", {}, title), ...children);

export function createMetric(label, value, note = "") {
  return createElement(
    "div.metric",
    {},
    createElement("span.label", {}, label),
    createElement("span.value", {}, value, createElement("small", {}, note)),
  );
}

export function createMeter(fraction, state = "ok") {
  const bar = createElement(`span.${state}`);
  bar.style.width = `${100 * Math.min(fraction, 1)}%`;
  return createElement("span.meter", {}, bar);
}

export const createLink = (view, parameters, ...children) =>
  createElement("a", { href: `#${view}?${new URLSearchParams(parameters)}` }, ...children);

/** Make a double click, or Enter held down, activate a button of `form` once. */
export function ignoreRepeatedPresses(form) {
  form.addEventListener("click", (event) => {
    if (event.detail > 1 && event.target.matches("button")) event.preventDefault();
  });
  form.addEventListener("keydown", (event) => {
    if (event.repeat && event.key === "Enter") event.preventDefault();
  });
}

export const getColor = (name) =>
  getComputedStyle(document.documentElement).getPropertyValue(`--${name}`).trim();

/** `entries` are [text, CSS background] pairs. */
export function createLegend(entries, note = "") {
  const createEntry = ([text, background]) =>
    createElement("span", {}, createElement("i", { style: `background: ${background}` }), text);
  return createElement(
    "div.legend",
    {},
    entries.map(createEntry),
    createElement("span.spacer"),
    note,
  );
}

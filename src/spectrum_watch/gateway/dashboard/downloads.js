// Saves files: those that the gateway sends, and reports as CSV.

import { sendRequest, throwRequestError } from "./api.js";
import { createElement } from "./dom.js";
import { createActionForm } from "./forms.js";

export const MAX_PRINTED_ROW_COUNT = 20_000;

function saveBlob(blob, fileName) {
  const href = URL.createObjectURL(blob);
  createElement("a", { href, download: fileName }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** Unlike a link, this sends the token, reports a failure and never saves part of a file. */
export async function downloadFile(path, parameters) {
  const response = await sendRequest(path, parameters);
  const [, fileName] = /filename="(.+)"/.exec(response.headers.get("content-disposition"));
  saveBlob(await response.blob().catch(throwRequestError), fileName);
}

/** A leading apostrophe keeps a spreadsheet from evaluating a user's text as a formula. */
function formatCell(value) {
  if (value === null || ["number", "boolean"].includes(typeof value)) return value;
  const text = typeof value === "string" ? value : JSON.stringify(value);
  return `"${text.replace(/^[=+\-@\t\r]/, "'$&").replaceAll('"', '""')}"`;
}

function saveCsv(items, fileName) {
  if (!items.length) throw new Error("the list is empty");
  const rows = [Object.keys(items[0]), ...items.map(Object.values)];
  const lines = rows.map((row) => `${row.map(formatCell).join(",")}\r\n`);
  saveBlob(new Blob(["\ufeff", lines.join("")], { type: "text/csv" }), fileName);
}

/**
 * Return a print button, and a CSV button for each function in `tables` that lists API objects.
 * A report that shows only some of its rows gives `showAllRows`, which runs before printing.
 */
export function createReportActions(tables, interval = null, showAllRows = null) {
  const suffix = interval ? `-${interval.from_time.slice(0, 19).replace(/[-:]/g, "")}Z` : "";
  const entries = Object.entries(tables).map(([name, listItems]) => [
    `Save ${name} as CSV`,
    async () => saveCsv(await listItems(), `${name}${suffix}.csv`),
  ]);
  const printReport = async () => {
    await showAllRows?.();
    if (form.isConnected) print();
  };
  const form = createActionForm([], { ...Object.fromEntries(entries), Print: printReport });
  return form;
}

// Asks before an action with harmful consequences.

import { createElement, ignoreRepeatedPresses } from "./dom.js";

export class CancellationError extends Error {}

/** Resolve if there are no `warnings` or the user accepts them, else throw `CancellationError`. */
export async function confirmAction(title, warnings, buttonLabel) {
  if (!warnings.length) return;
  const form = createElement(
    "form.actions",
    { method: "dialog" },
    createElement("button.primary", { autofocus: true }, "Cancel"),
    createElement("button", { value: "confirm" }, buttonLabel),
  );
  ignoreRepeatedPresses(form);
  const dialog = createElement(
    "dialog",
    { role: "alertdialog", ariaLabel: title },
    createElement("h2", {}, title),
    warnings.map((text) => createElement("p.warning", {}, text)),
    form,
  );
  document.body.append(dialog);
  dialog.showModal();
  addEventListener("hashchange", () => dialog.close(), { once: true });
  await new Promise((resolve) => (dialog.onclose = resolve));
  dialog.remove();
  if (!dialog.returnValue) throw new CancellationError();
}

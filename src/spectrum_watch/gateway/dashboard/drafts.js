// Text that was typed but not saved. It outlasts a change of view and a reload, in its tab.

const KEY_PREFIX = "spectrum-watch-draft";

/** Restore the draft of `input`, and store each edit. `subject` identifies its form. */
export function bindDraft(input, subject) {
  const key = (input.dataset.draftKey = `${KEY_PREFIX} ${subject} ${input.name}`);
  input.value = sessionStorage.getItem(key) ?? "";
  input.addEventListener("input", () => sessionStorage.setItem(key, input.value));
}

/** Clear `savedText` from `input`, from its draft, and from a field that has restored that draft. */
export function clearSavedText(input, savedText) {
  const key = input.dataset.draftKey;
  const copies = [...document.querySelectorAll("[data-draft-key]")].filter(
    (item) => item.dataset.draftKey === key,
  );
  for (const item of [input, ...copies]) if (item.value === savedText) item.value = "";
  if (key && sessionStorage.getItem(key) === savedText) sessionStorage.removeItem(key);
}

/** Fill the empty drafts of `subject` from the subjects for which `isAlias` resolves to true. */
export async function moveDrafts(subject, isAlias) {
  for (const key of Object.keys(sessionStorage)) {
    const [prefix, source, name] = key.split(" ");
    const target = `${KEY_PREFIX} ${subject} ${name}`;
    const canMove = () => sessionStorage.getItem(key) && !sessionStorage.getItem(target);
    if (prefix === KEY_PREFIX && canMove() && (await isAlias(source).catch(() => false)) && canMove()) {
      sessionStorage.setItem(target, sessionStorage.getItem(key));
      sessionStorage.removeItem(key);
    }
  }
}

export function deleteDrafts() {
  for (const key of Object.keys(sessionStorage)) {
    if (key.startsWith(KEY_PREFIX)) sessionStorage.removeItem(key);
  }
}

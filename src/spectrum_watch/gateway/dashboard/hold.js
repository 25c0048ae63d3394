// Holds live updates while the user is choosing a link in a live list, so that the link neither
// moves nor loses the focus. The whole view is held, since any growth above a list would move it.

const POINTER_TIMEOUT_MS = 15_000; // An unattended screen must resume, wherever its pointer rests.
const LIST_SELECTOR = ":is(.updating table, aside.updating):has(a)";

let pointerUsedAt = -Infinity;
for (const type of ["pointermove", "pointerdown", "wheel"]) {
  addEventListener(type, () => (pointerUsedAt = performance.now()), { passive: true });
}
addEventListener("hashchange", () => (pointerUsedAt = -Infinity));

/** An element that changes by itself has the class `updating`, and checks this before each change. */
export function isViewHeld() {
  const isPointerInUse = performance.now() - pointerUsedAt < POINTER_TIMEOUT_MS;
  return [...document.querySelectorAll(LIST_SELECTOR)].some(
    (list) => list.querySelector("a:focus-visible") || (isPointerInUse && list.matches(":hover")),
  );
}

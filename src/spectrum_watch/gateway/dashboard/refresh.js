// Updates a view in place, so that a refresh keeps the focus, the selection and the scroll position.

import { sleep } from "./api.js";
import { changeEvents } from "./changes.js";
import { createElement, createError } from "./dom.js";
import { isViewHeld } from "./hold.js";

const REFRESH_PERIOD_MS = 2000;
const MAX_CONTENT_AGE_MS = 3 * REFRESH_PERIOD_MS;

/**
 * Return an element that stays equal to what `render` resolves to. A saved change refreshes it
 * at once, even in a held view. Content that is not current is labelled but kept, since it may hold
 * a form in use.
 */
export function createRefreshedElement(render, { live, signal }, periodMs = REFRESH_PERIOD_MS) {
  const [notice, content] = [createElement("div"), createElement("div.stack")];
  let [latestRequest, pendingElements, renderedAt, failure] = [null, null, null, null];
  const updateElement = (isHeld = false) => {
    if (renderedAt === null) return updateChildren(notice, [failure && createError(failure)]);
    if (pendingElements && !isHeld) {
      updateChildren(content, pendingElements);
      pendingElements = null;
    }
    const isOverdue = performance.now() - renderedAt > MAX_CONTENT_AGE_MS;
    const cause =
      failure?.message ?? live.describeStaleness() ?? (isOverdue && "its refresh is overdue");
    content.classList.toggle("not-current", Boolean(cause));
    updateChildren(notice, [
      cause && createElement("p.warning", { key: "staleness", role: "status" }, `Not live: ${cause}`),
    ]);
  };
  // A hold delays neither the first content, nor the news that the gateway cannot be reached.
  const updateUnlessHeld = () => updateElement(content.hasChildNodes() && !live.error && isViewHeld());
  const loadElements = async () => {
    const request = (latestRequest = render());
    const [{ value: elements, reason }] = await Promise.allSettled([request]);
    if (request !== latestRequest) return;
    failure = reason;
    if (elements) [pendingElements, renderedAt] = [elements, performance.now()];
  };
  live.addEventListener("tick", updateUnlessHeld, { signal });
  (async () => {
    for (; !signal.aborted; await sleep(periodMs)) {
      if (!document.hidden) await loadElements().then(updateUnlessHeld);
    }
  })();
  changeEvents.addEventListener("saved", () => loadElements().then(() => updateElement()), { signal });
  return createElement("div.updating", {}, notice, content);
}

/** Make the children of `parent` equal to `nodes`, reusing each child with the same tag and `key`. */
export function updateChildren(parent, nodes) {
  const getKey = (node) => `${node.nodeName} ${node.key ?? ""}`;
  const unmatched = Map.groupBy(parent.childNodes, getKey);
  const children = nodes.filter(Boolean).map((node) => {
    const existing = unmatched.get(getKey(node))?.shift();
    return existing ? updateNode(existing, node) : node;
  });
  for (const node of [...unmatched.values()].flat()) node.remove();
  let next = parent.firstChild;
  for (const child of children) {
    if (child === next) next = next.nextSibling;
    else parent.insertBefore(child, next);
  }
}

function updateNode(node, source) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== source.data) node.data = source.data;
  } else if (node.nodeName !== "FORM") {
    for (const name of node.getAttributeNames()) {
      if (!source.hasAttribute(name)) node.removeAttribute(name);
    }
    for (const { name, value } of source.attributes) {
      if (node.getAttribute(name) !== value) node.setAttribute(name, value);
    }
    updateChildren(node, [...source.childNodes]);
  }
  return node;
}

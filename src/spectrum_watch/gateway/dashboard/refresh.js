// Updates a view in place, so that a refresh keeps the focus, the selection and the scroll position.

import { sleep } from "./api.js";
import { createElement, createError } from "./dom.js";

const REFRESH_PERIOD_MS = 2000;
const MAX_CONTENT_AGE_MS = 3 * REFRESH_PERIOD_MS;
const ROW_HOLD_DURATION_MS = 3000;
const MAX_OUTDATED_ROW_COUNT = 2000;

let pointerMovedAt = -Infinity;
addEventListener("pointermove", () => (pointerMovedAt = performance.now()));

/**
 * Return an element that stays equal to what `render` resolves to, and a function that refreshes it
 * now. Content that is not current is labelled but kept, since it may hold a form in use.
 */
export function createRefreshedElement(render, { live, signal }) {
  const [notice, content] = [createElement("div"), createElement("div.stack")];
  let [latestRequest, renderedAt, failure] = [null, null, null];
  const updateNotice = () => {
    if (renderedAt === null) return updateChildren(notice, [failure && createError(failure)]);
    const isOverdue = performance.now() - renderedAt > MAX_CONTENT_AGE_MS;
    const cause =
      failure?.message ?? live.describeStaleness() ?? (isOverdue && "its refresh is overdue");
    content.classList.toggle("not-current", Boolean(cause));
    updateChildren(notice, [cause && createStalenessNote(cause)]);
  };
  const refresh = async () => {
    const request = (latestRequest = render());
    const [{ value: elements, reason }] = await Promise.allSettled([request]);
    if (request !== latestRequest) return;
    failure = reason;
    if (elements) {
      renderedAt = performance.now();
      updateChildren(content, elements);
    }
    updateNotice();
  };
  live.addEventListener("tick", updateNotice, { signal });
  (async () => {
    for (; !signal.aborted; await sleep(REFRESH_PERIOD_MS)) if (!document.hidden) await refresh();
  })();
  return { element: createElement("div", {}, notice, content), refresh };
}

export const createStalenessNote = (cause) =>
  createElement("p.warning", { key: "staleness", role: "status" }, `Not live: ${cause}`);

/**
 * Make the children of `parent` equal to `nodes`, reusing each child with the same tag and `key`.
 * An item table holds its rows under a moving pointer: new ones go last, removed ones are marked.
 */
export function updateChildren(parent, nodes) {
  const getKey = (node) => `${node.nodeName} ${node.key ?? ""}`;
  const unmatched = Map.groupBy(parent.childNodes, getKey);
  const children = nodes.filter(Boolean).map((node) => {
    const existing = unmatched.get(getKey(node))?.shift();
    return existing ? updateNode(existing, node) : node;
  });
  const removed = [...unmatched.values()].flat();
  if (
    performance.now() - pointerMovedAt < ROW_HOLD_DURATION_MS &&
    parent.matches(".items > tbody:hover") &&
    removed.length <= MAX_OUTDATED_ROW_COUNT
  ) {
    for (const row of removed) row.classList.add("outdated");
    parent.append(...children.filter((row) => row.parentNode !== parent));
    if (children.some((row, index) => row !== parent.rows[index])) parent.classList.add("held");
    return;
  }
  for (const node of removed) node.remove();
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

// Updates a view in place, so that a refresh keeps the focus, the selection and the scroll position.

import { sleep } from "./api.js";
import { createError } from "./dom.js";

const REFRESH_PERIOD_MS = 2000;
const MAX_OUTDATED_ROW_COUNT = 2000;

/** Keep `container` equal to what `render` resolves to. Return a function that refreshes it now. */
export function refreshPeriodically(container, render, signal) {
  let latestRequest = null;
  const refresh = async () => {
    const request = (latestRequest = render().catch((error) => [createError(error)]));
    const elements = await request;
    if (request === latestRequest) updateChildren(container, elements);
  };
  (async () => {
    for (; !signal.aborted; await sleep(REFRESH_PERIOD_MS)) if (!document.hidden) await refresh();
  })();
  return refresh;
}

/**
 * Make the children of `parent` equal to `nodes`, reusing each child with the same tag and `key`.
 * No row moves under the pointer: there, new rows go last and removed ones are only marked.
 */
export function updateChildren(parent, nodes) {
  const getKey = (node) => `${node.nodeName} ${node.key ?? ""}`;
  const unmatched = Map.groupBy(parent.childNodes, getKey);
  const children = nodes.filter(Boolean).map((node) => {
    const existing = unmatched.get(getKey(node))?.shift();
    return existing ? updateNode(existing, node) : node;
  });
  const removed = [...unmatched.values()].flat();
  if (parent.matches("tbody:hover") && removed.length <= MAX_OUTDATED_ROW_COUNT) {
    for (const row of removed) row.classList.add("outdated");
    parent.append(...children.filter((row) => row.parentNode !== parent));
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

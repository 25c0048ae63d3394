// Lists that the API returns in pages.

import { getJson } from "./api.js";
import { createElement, createPanel } from "./dom.js";
import { createReportActions } from "./downloads.js";
import { formatCount, formatInterval } from "./format.js";
import { createActionForm, formatIntervalFields } from "./forms.js";
import { describeEmptyList, renderObservation } from "./observation.js";
import { updateChildren } from "./refresh.js";

const CSV_PAGE_SIZE = 1000;
const MAX_CSV_ROW_COUNT = 200_000;

/** The first page fixes the interval, so a growing log cannot prolong the list. */
function getNextPage(name, parameters, { interval, next_cursor }) {
  const { from_frame, to_frame } = interval;
  const position = { from_frame, to_frame, from_time: null, to_time: null, cursor: next_cursor };
  return getJson(`v1/${name}`, { ...parameters, ...position });
}

/** Request the list `v1/NAME`, put its absolute times in the URL, and return its panel. */
export async function loadListPanel(title, name, parameters, pinTimes, renderItems) {
  const page = await getJson(`v1/${name}`, parameters);
  pinTimes(formatIntervalFields(page.interval));
  const elements = renderPagedList(name, parameters, page, renderItems);
  return createPanel(`${title}, ${formatInterval(page.interval)}`, ...elements);
}

/** Return the elements of the list `v1/NAME` from its first `page`, with a button for the next. */
export function renderPagedList(name, parameters, page, renderItems) {
  const items = [...page[name]];
  const container = createElement("div");
  const loadMore = async () => {
    page = await getNextPage(name, parameters, page);
    items.push(...page[name]);
    renderList();
  };
  const renderList = () => {
    const hasMore = page.next_cursor !== null;
    updateChildren(container, [
      renderItems(items, hasMore ? "" : describeEmptyList(page.observation)),
      hasMore &&
        createElement("p.muted", {}, `Only the first ${formatCount(items.length)} are shown.`),
      hasMore && createActionForm([], { "Load more": loadMore }),
    ]);
  };
  const listAllItems = async () => {
    const allItems = [...items];
    for (let last = page; last.next_cursor !== null; allItems.push(...last[name])) {
      if (allItems.length > MAX_CSV_ROW_COUNT) {
        throw new Error(
          `for over ${formatCount(MAX_CSV_ROW_COUNT)} rows, use: spectrum-watch ${name}`,
        );
      }
      last = await getNextPage(name, { ...parameters, limit: CSV_PAGE_SIZE }, last);
    }
    return allItems;
  };
  renderList();
  const actions = createReportActions({ [name]: listAllItems }, page.interval);
  return [actions, renderObservation(page.observation), container];
}

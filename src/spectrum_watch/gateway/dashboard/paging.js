// Lists that the API returns in pages.

import { getJson } from "./api.js";
import { createElement, createPanel } from "./dom.js";
import { createReportActions, MAX_PRINTED_ROW_COUNT } from "./downloads.js";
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

/** Return the panel of the list `v1/NAME` from its first `page`, and put its times in the URL. */
export function renderListPanel(title, name, parameters, page, pinTimes, renderItems) {
  pinTimes(formatIntervalFields(page.interval));
  const elements = renderPagedList(name, parameters, page, renderItems);
  return createPanel(`${title}, ${formatInterval(page.interval)}`, ...elements);
}

/** Return the elements of the list `v1/NAME` from its first `page`, with a button for the next. */
export function renderPagedList(name, parameters, page, renderItems) {
  const container = createElement("div");
  const extendPage = async (previous, limit) => {
    const next = await getNextPage(name, { ...parameters, limit }, previous);
    const [observation, items] = [{ ...previous.observation }, previous[name].concat(next[name])];
    observation.includes_unknown_regions ||= next.observation.includes_unknown_regions;
    return { ...previous, observation, next_cursor: next.next_cursor, [name]: items };
  };
  const loadAllPages = async (maxRowCount) => {
    let extended = page;
    while (extended.next_cursor !== null) {
      if (extended[name].length > maxRowCount) {
        throw new Error(`the list has over ${formatCount(maxRowCount)} rows; choose a shorter interval`);
      }
      extended = await extendPage(extended, CSV_PAGE_SIZE);
    }
    return extended;
  };
  const loadMore = async () => renderList(await extendPage(page, parameters.limit));
  const renderList = (extended) => {
    if (extended[name].length < page[name].length) return; // A longer list arrived first.
    page = extended;
    const [items, hasMore] = [page[name], page.next_cursor !== null];
    updateChildren(container, [
      renderObservation(page),
      renderItems(items, hasMore ? "" : describeEmptyList(page)),
      hasMore &&
        createElement("p.muted", {}, `Only the first ${formatCount(items.length)} are shown.`),
      hasMore && createActionForm([], { "Load more": loadMore }),
    ]);
  };
  const listAllItems = async () => (await loadAllPages(MAX_CSV_ROW_COUNT))[name];
  const showAllRows = async () => renderList(await loadAllPages(MAX_PRINTED_ROW_COUNT));
  renderList(page);
  const actions = createReportActions({ [name]: listAllItems }, page.interval, showAllRows);
  return [actions, container];
}

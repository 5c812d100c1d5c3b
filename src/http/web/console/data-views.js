// Views of the API's lists and objects. A failed request replaces the old data by its error.

import {callApi} from "../login/api.js";
import {createPlaceholder, createTable} from "./components.js";
import {createElement, setChildren} from "./dom.js";
import {formatCount, formatDateTime, formatSentence} from "./format.js";
import {reloadData, watchReloads} from "./router.js";

const PAGE_SIZE = 50;
const SEARCH_DELAY_MS = 200;
const NAME_SEARCH = {name: "search", label: "Search by name"};

export const createRefreshButton = () => createElement("button", {click: reloadData}, "Refresh");

const createLoadTime = () =>
  createElement("small.load-time", `As of ${formatDateTime(Date.now())}`);

// Returns a function of a path and parameters, which shows only the latest call's response.
function createLoader(container, render) {
  let requestCount = 0;
  setChildren(container, createPlaceholder("Loading…"));
  return async (path, parameters) => {
    const requestNumber = ++requestCount;
    container.ariaBusy = "true";
    const content = await callApi("GET", path, parameters).then(
      result => [
        result.warnings?.map(text => createElement("p.notice.warning", formatSentence(text))),
        render(result)],
      error => createElement("p.notice.critical", formatSentence(error.message)));
    if (requestNumber !== requestCount) return;
    container.ariaBusy = "false";
    setChildren(container, content);
  };
}

const createReplacementNotice = (name, click) => createElement(
  "p.notice.critical", `'${name}' was replaced after this page was loaded. `,
  createElement("button", {click}, "Show the new one"));

// `lists` are shown below the object, as long as it exists. The page stays with its first object.
export function createObjectView(signal, path, render, lists = []) {
  const container = createElement("div.stack");
  let shownKey = null;
  const load = createLoader(container, object => {
    // The volumes of a group snapshot share its ID.
    const key = `${object.id}/${object.volume_id}`;
    shownKey ??= key;
    if (key === shownKey) return [render(object), createLoadTime(), lists];
    return createReplacementNotice(object.name, () => {
      shownKey = key;
      reloadData();
    });
  });
  watchReloads(signal, () => load(path));
  return container;
}

function createFilter({name, label, choices}) {
  if (!choices) {
    return createElement("input", {name, type: "search", placeholder: label, "aria-label": label});
  }
  return createElement(
    "select", {name, "aria-label": label}, createElement("option", {value: ""}, label),
    choices.map(choice => createElement("option", {value: choice}, choice)));
}

// The API does the filtering and the paging, so the browser never has more than one page.
export function createListView(signal, options) {
  const {path, parameters = {}, columns, emptyText, title, filters = [NAME_SEARCH]} = options;
  const inputs = filters.map(createFilter);
  const container = createElement("div");
  let cursors = [""];  // Of the pages up to the current one.
  let searchTimer;

  function loadPage(pageCursors) {
    cursors = pageCursors;
    const values = Object.fromEntries(inputs.map(input => [input.name, input.value.trim()]));
    load(path, {...parameters, ...values, cursor: cursors.at(-1), limit: PAGE_SIZE});
  }

  function createPager({items, next}) {
    const shownCursors = cursors;
    const skippedCount = (shownCursors.length - 1) * PAGE_SIZE;
    const createButton = (label, disabled, pageCursors) =>
      createElement("button", {disabled, click: () => loadPage(pageCursors)}, label);
    return createElement(
      "footer",
      items.length > 0 && createElement(
        "small", `${formatCount(skippedCount + 1)} to ${formatCount(skippedCount + items.length)}`),
      createButton("Previous", skippedCount === 0, shownCursors.slice(0, -1)),
      createButton("Next", next === null, [...shownCursors, next]));
  }

  const load = createLoader(container, page => [
    createTable(columns, page.items,
                inputs.some(input => input.value) ? "Nothing matches the search." : emptyText),
    (page.next !== null || cursors.length > 1) && createPager(page), createLoadTime()]);
  watchReloads(signal, () => loadPage(cursors));
  const handleInput = () => {
    clearTimeout(searchTimer);
    searchTimer = setTimeout(() => loadPage([""]), SEARCH_DELAY_MS);
  };
  return createElement(
    "section.card.list",
    createElement("header", title && createElement("h2", title),
                  createElement("div.controls", {input: handleInput}, inputs)),
    container);
}

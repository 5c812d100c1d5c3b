// The components that the pages share.

import {encodePath} from "../login/api.js";
import {createElement} from "./dom.js";

const MAX_LINK_COUNT = 4;

// `tone` is neutral, info, good, warning or critical.
export const createBadge = (tone, text) => createElement(`span.badge.${tone}`, text);

export const createMeter = (tone, value, max) =>
  createElement(`progress.${tone}`, {value: value ?? 0, max: max || 1});

export const createPlaceholder = text => createElement("p.placeholder", text);

// `collection` is volumes, snapshots or hosts.
export const createLink = (collection, name) =>
  createElement("a.name", {href: encodePath`#/${collection}/${name}`, title: name}, name);

export function createLinks(collection, names, maxCount = MAX_LINK_COUNT) {
  if (names.length === 0) return "–";
  return createElement(
    "span.links", names.slice(0, maxCount).map(name => createLink(collection, name)),
    names.length > maxCount && createElement("small", `and ${names.length - maxCount} more`));
}

export function createPageHeader(title, description, ...controls) {
  return createElement(
    "header.page-header",
    createElement("div", createElement("h1", title), createElement("p.muted", description)),
    createElement("div.controls", controls));
}

// `note` is shown opposite the title.
export function createCard(title, note, ...content) {
  return createElement(
    "section.card", createElement("header", createElement("h2", title), note), content);
}

// `properties` maps labels to values.
export function createProperties(properties) {
  return createElement("dl", Object.entries(properties).map(([label, value]) =>
    createElement("div", createElement("dt", label), createElement("dd", value))));
}

// A column is [title, function from a row to the cell's content, optional class].
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) return createPlaceholder(emptyText);
  const createRow = (tag, getContent) => createElement(
    "tr", columns.map(column => createElement(tag, {class: column[2]}, getContent(column))));
  return createElement("div.table", createElement(
    "table",
    createElement("thead", createRow("th", ([title]) => title)),
    createElement("tbody", rows.map(row => createRow("td", ([, getCell]) => getCell(row))))));
}

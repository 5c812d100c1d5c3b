// The overview page.

import {createCard, createPageHeader} from "../components.js";
import {createElement, patchChildren} from "../dom.js";
import {formatCompactCount, formatLatency, formatQuantity, formatTime} from "../format.js";
import {watchCluster} from "../monitor.js";
import {createTimeChart} from "../time-chart.js";
import {createCapacityCard} from "./capacity.js";
import {createControllerBars, createHostTable, createVolumeTable, VOLUME_ORDERS}
  from "./load-tables.js";
import {createRiskCards} from "./risks.js";
import {createSummaries} from "./summaries.js";

const MAX_SAMPLE_GAP_MS = 5000;

function createLiveElement(signal, selector, render) {
  const element = createElement(selector);
  watchCluster(signal, state => patchChildren(element, render(state)));
  return element;
}

// `series` has {label, color, field} for each line, where `field` names a rate.
function createRateCard(signal, title, formatValue, series) {
  const chart = createTimeChart(signal, {series, formatValue, maxGapMs: MAX_SAMPLE_GAP_MS});
  const legend = createLiveElement(signal, "div.legend", ({history, load}) => {
    chart.showPoints(
      series.map(({field}) => history.map(sample => ({x: sample.time, y: sample[field]}))));
    return series.map(({label, color, field}) => createElement(
      `small.${color}`, `${label} `, createElement("b", formatValue(load?.[field]))));
  });
  return createCard(title, legend, chart.element);
}

function createVolumeCard(signal) {
  const order = createElement("select", {"aria-label": "Order"}, Object.entries(VOLUME_ORDERS).map(
    ([value, label]) => createElement("option", {value}, label)));
  return createCard(
    "Top volumes", order,
    createLiveElement(signal, "div", state => createVolumeTable(state, order.value)));
}

const createEventItems = ({events}) => events.map(({tone, text, time}) =>
  createElement(`li.${tone}`, text, createElement("small", formatTime(time))));

const describeInventory = ({status}) => status ? [
  formatQuantity(status.controllers.length, "controller"),
  formatQuantity(status.pool_nodes.length, "pool node"),
  formatQuantity(status.volume_count, "volume"),
  formatQuantity(status.session_count, "session")].join(" · ") : "No current status";

export function createOverviewPage(signal) {
  return [
    createPageHeader("Overview", createLiveElement(signal, "span", describeInventory)),
    createLiveElement(signal, "div.columns", createSummaries),
    createLiveElement(signal, "div.risks", createRiskCards),
    createElement(
      "div.columns",
      createRateCard(signal, "Operations per second", formatCompactCount,
                     [{label: "Hosts", color: "accent", field: "operationRate"}]),
      createRateCard(signal, "Mean latency", formatLatency,
                     [{label: "Controllers", color: "accent", field: "latency"},
                      {label: "Pool", color: "teal", field: "poolLatency"}]),
      createCard("Load per controller", createElement("small", "Operations per second"),
                 createLiveElement(signal, "div", createControllerBars))),
    createElement(
      "div.columns",
      createVolumeCard(signal),
      createCard("Top hosts", null, createLiveElement(signal, "div", createHostTable)),
      createCard("Events", createElement("small", "Since this page was loaded"),
                 createLiveElement(signal, "ul.findings.events", createEventItems))),
    createCapacityCard(signal)];
}

// The overview's tables of the load by controller, volume and host.

import {createBadge, createLink, createMeter, createPlaceholder, createTable}
  from "../components.js";
import {createElement} from "../dom.js";
import {formatCompactCount, formatLatency, formatPercent, formatSize} from "../format.js";
import {findNodeRates} from "../rates.js";
import {getStateTone} from "../state-tones.js";

const MAX_CONTROLLER_COUNT = 8;
const MAX_CLIENT_COUNT = 6;

// A truncated list has the controllers that are not up, and then the busiest.
export function createControllerBars({status, load}) {
  if (!status) return createPlaceholder("Unknown");
  const allRows = status.controllers.map(
    node => ({...node, rate: findNodeRates(load, node.name)?.operationRate}));
  const shownRows = new Set([...allRows]
    .sort((left, right) => (left.state === "up") - (right.state === "up") ||
                           (right.rate ?? 0) - (left.rate ?? 0))
    .slice(0, MAX_CONTROLLER_COUNT));
  const maxRate = Math.max(...allRows.map(row => row.rate ?? 0));
  return [
    createElement("div.bars", allRows.filter(row => shownRows.has(row)).map(row => [
      createElement("span.name", row.name),
      row.state === "up" ? createMeter("info", row.rate, maxRate) :
        createElement("span", createBadge(getStateTone(row.state), row.state)),
      createElement("span.number", formatCompactCount(row.rate))])),
    allRows.length > shownRows.size &&
      createElement("a.more", {href: "#/nodes"}, `All ${allRows.length} controllers`)];
}

const RATE_COLUMN = ["Ops/s", row => formatCompactCount(row.ops_per_second), "number"];
const BANDWIDTH_COLUMN = ["Data/s", row => formatSize(row.per_second_bytes), "number"];
const THROTTLING_COLUMN = ["Throttled", row => row.throttled_percent > 0 ?
  createBadge("warning", formatPercent(row.throttled_percent)) : "–", "number"];

// `rows` is null or undefined if the planner has not answered.
function createClientTable(columns, rows, field) {
  const activeRows = (rows ?? []).filter(row => row.ops_per_second > 0)
    .sort((left, right) => right[field] - left[field]);
  return createTable(columns, activeRows.slice(0, MAX_CLIENT_COUNT),
                     rows ? "No recent requests" : "Unknown");
}

export const VOLUME_ORDERS = {
  ops_per_second: "Busiest", latency_microseconds: "Slowest", throttled_percent: "Most throttled",
};

export const createVolumeTable = ({load}, field) => createClientTable(
  [["Volume", row => createLink("volumes", row.name)], RATE_COLUMN,
   ["Latency", row => formatLatency(row.latency_microseconds), "number"], THROTTLING_COLUMN],
  load?.volumes, field);

// The name is that of a session's owner, which need not be a host's name.
export const createHostTable = ({load}) => createClientTable(
  [["Host", row => createElement("span.name", {title: row.name}, row.name)], RATE_COLUMN,
   BANDWIDTH_COLUMN], load?.hosts, "ops_per_second");

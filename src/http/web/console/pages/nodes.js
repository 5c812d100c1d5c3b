// Controllers, pool nodes and etcd members, live.

import {createBadge, createCard, createMeter, createPageHeader, createPlaceholder, createTable}
  from "../components.js";
import {createElement, patchChildren} from "../dom.js";
import {formatCount, formatLatency, formatPercent, formatSize} from "../format.js";
import {watchCluster} from "../monitor.js";
import {findNodeRates} from "../rates.js";
import {getStateTone} from "../state-tones.js";

const NAME_COLUMN = ["Name", node => node.name];
const STATE_COLUMN =
  ["State", ({state}) => createBadge(getStateTone(state), state.replace("_", " "))];

// A node that has not answered has no capacity.
const createUsageCell = node => node.capacity_bytes === 0 ? "–" : createElement(
  "div.controls", createMeter("info", node.used_bytes, node.capacity_bytes),
  `${formatSize(node.used_bytes)} of ${formatSize(node.capacity_bytes)}`);

const createColumns = (rateTitle, rateField, slicesField, usageTitle) => [
  NAME_COLUMN, STATE_COLUMN,
  ["Failure domain", node => node.failure_domain],
  ["Address", node => node.endpoint],
  [rateTitle, node => formatCount(node.rates?.[rateField]), "number"],
  ["Latency", node => formatLatency(node.rates?.latency), "number"],
  ["Busy", node => formatPercent(node.rates?.busyPercent), "number"],
  ["Slices", node => formatCount(node[slicesField]), "number"],
  [usageTitle, createUsageCell]];

function createNodeCards({status, load}) {
  if (!status) return createPlaceholder("The nodes' states are unknown.");
  const createNodeCard = (title, nodes, columns) => createCard(
    title,
    createElement("small", `${nodes.filter(node => node.state === "up").length} of ` +
                           `${nodes.length} up`),
    createTable(columns, nodes.map(node => ({...node, rates: findNodeRates(load, node.name)})),
                "None"));
  return [
    createNodeCard("Controllers", status.controllers,
                   createColumns("Ops/s", "operationRate", "home_slices", "Cache")),
    createNodeCard("Pool nodes", status.pool_nodes,
                   createColumns("Requests/s", "requestRate", "replica_slices", "Disk")),
    createNodeCard("etcd members", status.etcd_members,
                   [NAME_COLUMN, STATE_COLUMN, ["URL", member => member.url]])];
}

export function createNodesPage(signal) {
  const cards = createElement("div.stack");
  watchCluster(signal, state => patchChildren(cards, createNodeCards(state)));
  return [createPageHeader("Nodes", "Only commands drain or remove a node."), cards];
}

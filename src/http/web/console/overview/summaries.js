// The overview's summaries of data safety, load balance and latency.

import {createLink} from "../components.js";
import {createElement} from "../dom.js";
import {formatCount, formatLatency, formatQuantity, formatSize} from "../format.js";
import {getStateTone} from "../state-tones.js";

// As in the alert SymblockLoadImbalance.
const MAX_EVEN_RATIO = 1.25;
// Below this many operations per second and controller, the ratio is mostly noise.
const MIN_COMPARABLE_RATE = 200;

const findMaximum = (rows, field) => rows.filter(row => row[field] !== null)
  .reduce((maximum, row) => maximum?.[field] >= row[field] ? maximum : row, null);

function summarizeSafety(status) {
  const {slices, health} = status;
  const tone = getStateTone(health);
  if (slices.lost > 0) {
    return [tone, "Data is lost", `${formatQuantity(slices.lost, "slice")} lost every copy.`];
  }
  if (health === "offline") return [tone, "Partly offline", "Some requests wait or fail."];
  if (status.is_stopping) return ["warning", "Stopped", "Writes go through to the pool."];
  if (slices.unmirrored + slices.pool_degraded > 0) {
    return [tone, "Copies are missing", [
      slices.unmirrored > 0 &&
        `No mirror in ${formatQuantity(slices.unmirrored, "slice")}, with ` +
        `${formatSize(status.single_copy_bytes)} in only one cache. `,
      slices.pool_degraded > 0 &&
        `Too few pool replicas in ${formatQuantity(slices.pool_degraded, "slice")}.`]];
  }
  // The counts come from the map, which cannot record a failure without etcd.
  const silentCount = [...status.controllers, ...status.pool_nodes]
    .filter(node => node.state === "unresponsive").length;
  if (silentCount > 0) {
    return ["warning", "Copies may be missing",
            `No answer from ${formatQuantity(silentCount, "node")}.`];
  }
  return [tone, health === "ok" ? "Fully redundant" : "Needs attention",
          `All ${formatCount(slices.total)} slices have a mirror and ${status.pool_replicas} ` +
          "pool replicas."];
}

function summarizeBalance(status, load) {
  const upNames = new Set(
    status.controllers.filter(node => node.state === "up").map(node => node.name));
  const controllers = load.controllers.filter(node => upNames.has(node.name));
  const meanRate =
    controllers.reduce((sum, node) => sum + node.operationRate, 0) / controllers.length;
  if (!(meanRate >= MIN_COMPARABLE_RATE)) {
    return ["neutral", load.operationRate > 0 ? "Light load" : "Idle",
            `${formatCount(upNames.size)} of ${formatCount(status.controllers.length)} ` +
            "controllers are up."];
  }
  const busiest = findMaximum(controllers, "operationRate");
  const ratio = busiest.operationRate / meanRate;
  return [...ratio <= MAX_EVEN_RATIO ? ["good", "Even"] : ["warning", "Uneven"],
          `The busiest of ${formatQuantity(controllers.length, "controller")}, ${busiest.name}, ` +
          `has ${ratio.toFixed(2)} times the mean load.`];
}

function summarizeLatency(load) {
  const controller = findMaximum(load.controllers, "latency");
  if (!controller) return ["neutral", "No requests", "No host has sent a request recently."];
  const poolNode = findMaximum(load.poolNodes, "latency");
  const volume = findMaximum(load.volumes ?? [], "latency_microseconds");
  return ["info", `${formatLatency(load.latency)} mean`, [
    `Slowest: ${controller.name} at ${formatLatency(controller.latency)}`,
    poolNode && `, ${poolNode.name} at ${formatLatency(poolNode.latency)}`,
    volume && [", volume ", createLink("volumes", volume.name),
               ` at ${formatLatency(volume.latency_microseconds)}`], "."]];
}

export function createSummaries({status, load, failure}) {
  const unknown = failure ? ["critical", "Unknown", "The cluster is unreachable."] :
    ["neutral", "…", "Measuring."];
  return Object.entries({
    "Data safety": status ? summarizeSafety(status) : unknown,
    "Load balance": load ? summarizeBalance(status, load) : unknown,
    Latency: load ? summarizeLatency(load) : unknown,
  }).map(([title, [tone, headline, detail]]) => createElement(
    `section.card.summary.${tone}`,
    createElement("h2", title), createElement("strong", headline), createElement("p", detail)));
}

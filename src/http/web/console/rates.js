// Computes rates from the counters of /v1/load.

const sumField = (rows, field) => rows.reduce((sum, row) => sum + row[field], 0);

// Null without a request.
const computeLatency = nodes => sumField(nodes, "requestRate") > 0 ?
  sumField(nodes, "requestTimeRate") / sumField(nodes, "requestRate") : null;

// Counters restart with their process, so a node's rates begin at the first reading that has its
// current incarnation. Omits a node that only the last reading has.
function computeNodeRates(readings, listName) {
  const getKey = node => `${node.name}/${node.incarnation}`;
  const firstSamples = new Map(readings.slice(0, -1).reverse().flatMap(reading =>
    reading[listName].map(node => [getKey(node), {...node, time: reading.monotonic_seconds}])));
  const lastReading = readings.at(-1);
  return lastReading[listName].filter(node => firstSamples.has(getKey(node))).map(node => {
    const first = firstSamples.get(getKey(node));
    const getRate = counter => Math.max(0, (node[counter] ?? 0) - (first[counter] ?? 0)) /
      (lastReading.monotonic_seconds - first.time);
    const rates = {
      name: node.name,
      operationRate: getRate("host_ops_total"),
      requestRate: getRate("requests_total"),
      requestTimeRate: getRate("request_microseconds_total"),
      busyPercent: 100 * getRate("busy_seconds_total") / node.shards,
    };
    return {...rates, latency: computeLatency([rates])};
  });
}

// `readings` are at least two, the oldest first. Latencies are means in microseconds.
export function computeRates(readings) {
  const controllers = computeNodeRates(readings, "controllers");
  const poolNodes = computeNodeRates(readings, "pool_nodes");
  return {
    controllers,
    poolNodes,
    operationRate: controllers.length > 0 ? sumField(controllers, "operationRate") : null,
    latency: computeLatency(controllers),
    poolLatency: computeLatency(poolNodes),
  };
}

export const findNodeRates = (load, name) =>
  load?.controllers.find(node => node.name === name) ??
  load?.poolNodes.find(node => node.name === name);

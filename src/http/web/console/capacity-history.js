// The pool's used bytes over time. The API keeps no history, so the browser stores it.

import {DAY_MS} from "./format.js";
import {getIdentity} from "./identity.js";

const SAMPLE_INTERVAL_MS = 5000;
const RETENTION_MS = 30 * DAY_MS;
const MAX_SAMPLE_COUNT = 400;
const MIN_TREND_DURATION_MS = 60000;

const getStorageKey = () => `capacity_${getIdentity().cluster_id}`;

// Returns {x: time, y: bytes} for each sample, the oldest first.
export function loadCapacitySamples() {
  try {
    return JSON.parse(localStorage.getItem(getStorageKey()) ?? "[]")
      .filter(({x}) => x > Date.now() - RETENTION_MS && x <= Date.now());
  } catch (error) {
    return [];
  }
}

// Removes the sample whose neighbors are closest, so that the samples cover the whole period.
function removeDensestSample(samples) {
  const gaps = samples.slice(2).map((sample, index) => sample.x - samples[index].x);
  samples.splice(gaps.indexOf(Math.min(...gaps)) + 1, 1);
}

// Without an answer from a pool node, used_bytes is 0.
export const hasPoolUsage = status =>
  status.pool_nodes.some(node => node.capacity_bytes > 0 && node.replica_slices > 0);

export function recordCapacity(status) {
  const samples = loadCapacitySamples();
  // During a rebuild, used_bytes is too high.
  const isKnown = status.slices.pool_degraded === 0 && hasPoolUsage(status);
  if (!isKnown || Date.now() - samples.at(-1)?.x < SAMPLE_INTERVAL_MS) return;
  samples.push({x: Date.now(), y: status.used_bytes});
  if (samples.length > MAX_SAMPLE_COUNT) removeDensestSample(samples);
  try {
    localStorage.setItem(getStorageKey(), JSON.stringify(samples));
  } catch (error) {
    // The browser's storage is full or disabled, which costs only the trend.
  }
}

// Returns {seconds, bytes} over at least the last day, or else over all samples. Returns null if
// that period is too short.
export function computeGrowth(samples) {
  const last = samples.at(-1);
  const first = samples.findLast(({x}) => x <= last.x - DAY_MS) ?? samples[0];
  return last?.x - first?.x >= MIN_TREND_DURATION_MS ?
    {seconds: (last.x - first.x) / 1000, bytes: last.y - first.y} : null;
}

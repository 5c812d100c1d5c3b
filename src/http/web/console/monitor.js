// Polls the status and the load on every page, and keeps their recent history.

import {callApi} from "../login/api.js";
import {recordCapacity} from "./capacity-history.js";
import {computeRates} from "./rates.js";
import {listStatusChanges} from "./status-changes.js";

const HISTORY_DURATION_MS = 300000;
const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 4000;
const MAX_STATUS_AGE_MS = REQUEST_TIMEOUT_MS + 2 * POLL_INTERVAL_MS;
const SMOOTHING_READING_COUNT = 5;
const MAX_EVENT_COUNT = 100;

const state = {
  status: null,  // Null unless the last request succeeded less than MAX_STATUS_AGE_MS ago.
  failure: null,  // Why the last request failed or timed out.
  statusTime: null,
  load: null,  // Rates over the last few readings, with the planner's volumes and hosts.
  history: [],  // The rates between consecutive readings, each with its time.
  events: [],  // The newest is the first.
};
const updateEvents = new EventTarget();
let pollTime = null;  // Of the request in progress.
let lastStatus = null;
let readings = [];

const publishState = () => updateEvents.dispatchEvent(new Event("update"));

// Calls `render` with the state now, and at each update until `signal` aborts.
export function watchCluster(signal, render) {
  updateEvents.addEventListener("update", () => render(state), {signal});
  render(state);
}

function recordEvents(events) {
  state.events = [...events.map(event => ({...event, time: Date.now()})).reverse(), ...state.events]
    .slice(0, MAX_EVENT_COUNT);
}

function recordFailure(message) {
  if (!state.failure) recordEvents([{tone: "critical", text: "The cluster is unreachable"}]);
  Object.assign(state, {status: null, load: null, failure: message});
  readings = [];
}

function recordStatus(status) {
  if (state.failure) recordEvents([{tone: "info", text: "The cluster is reachable"}]);
  recordEvents(listStatusChanges(lastStatus, status));
  recordCapacity(status);
  lastStatus = status;
  Object.assign(state, {status, statusTime: Date.now(), failure: null});
}

function recordReading(reading) {
  // Behind a load balancer, two readings may have different clocks.
  const interval = 1000 * (reading.monotonic_seconds - readings.at(-1)?.monotonic_seconds);
  if (interval <= 0 || interval > MAX_STATUS_AGE_MS) readings = [];
  readings = [...readings.slice(-SMOOTHING_READING_COUNT), reading];
  state.load = null;
  if (readings.length < 2) return;
  const time = Date.now();
  state.load = {...computeRates(readings), volumes: reading.volumes, hosts: reading.hosts};
  state.history = state.history.filter(sample => sample.time > time - HISTORY_DURATION_MS);
  const {operationRate, latency, poolLatency} = computeRates(readings.slice(-2));
  state.history.push({time, operationRate, latency, poolLatency});
}

async function pollCluster() {
  pollTime = Date.now();
  try {
    const [status, reading] = await Promise.all([callApi("GET", "status"), callApi("GET", "load")]);
    recordStatus(status);
    recordReading(reading);
  } catch (error) {
    recordFailure(error.message);
  }
  setTimeout(pollCluster, Math.min(POLL_INTERVAL_MS, pollTime + POLL_INTERVAL_MS - Date.now()));
  pollTime = null;
  publishState();
}

// A request to a cluster without controllers fails only after 10 s, so the status expires by
// itself. A browser delays the polls of a hidden tab, which is no failure of the cluster.
function expireStatus() {
  if (state.failure) return;
  if (pollTime !== null && Date.now() - pollTime >= REQUEST_TIMEOUT_MS) {
    recordFailure(`no response has arrived within ${REQUEST_TIMEOUT_MS / 1000} s`);
    publishState();
  } else if (state.status && Date.now() - state.statusTime >= MAX_STATUS_AGE_MS) {
    Object.assign(state, {status: null, load: null});
    readings = [];
    publishState();
  }
}

export function startMonitor() {
  pollCluster();
  setInterval(expireStatus, POLL_INTERVAL_MS / 2);
  document.addEventListener("visibilitychange", expireStatus);
}

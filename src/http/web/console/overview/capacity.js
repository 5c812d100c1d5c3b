// The pool's use, and its trend.

import {computeGrowth, hasPoolUsage, loadCapacitySamples} from "../capacity-history.js";
import {createCard, createMeter, createPlaceholder, createProperties} from "../components.js";
import {createElement, patchChildren} from "../dom.js";
import {formatDuration, formatPercent, formatSize} from "../format.js";
import {watchCluster} from "../monitor.js";
import {createTimeChart} from "../time-chart.js";

// As in `symblock status`.
const WARNING_PERCENT = 80;
const MIN_FORECAST_SECONDS = 600;

function describeTrend(samples, status) {
  const growth = computeGrowth(samples);
  if (!growth) return "The trend needs a minute of samples.";
  const period = formatDuration(growth.seconds);
  if (growth.bytes <= 0) return `No growth in the last ${period}.`;
  const freeBytes = status.usable_bytes - status.used_bytes;
  const forecast = freeBytes <= 0 || growth.seconds < MIN_FORECAST_SECONDS ? "" :
    ` At that rate, the rest lasts ${formatDuration(freeBytes / growth.bytes * growth.seconds)}.`;
  return `Grew by ${formatSize(growth.bytes)} in ${period}.${forecast}`;
}

function createUsage(status) {
  const percent = 100 * status.used_bytes / status.usable_bytes;
  return [
    createElement("p", createElement("strong", formatSize(status.used_bytes)),
                  createElement("span.muted", ` of ${formatSize(status.usable_bytes)} usable, ` +
                                              formatPercent(percent))),
    createMeter(percent > WARNING_PERCENT ? "critical" : "info", status.used_bytes,
                status.usable_bytes),
    createProperties({
      Provisioned: formatSize(status.provisioned_bytes),
      Snapshots: formatSize(status.snapshot_bytes),
      Deleted: formatSize(status.deleted_bytes),
      "Only in caches": formatSize(status.dirty_bytes),
    })];
}

export function createCapacityCard(signal) {
  const usage = createElement("div.usage");
  const trend = createElement("small");
  const chart = createTimeChart(
    signal, {series: [{label: "Used", color: "violet"}], formatValue: formatSize, isBinary: true});
  watchCluster(signal, ({status}) => {
    const samples = loadCapacitySamples();
    const isKnown = status && hasPoolUsage(status);
    patchChildren(usage, isKnown ? createUsage(status) : createPlaceholder("Unknown"));
    patchChildren(trend, isKnown && describeTrend(samples, status));
    chart.showPoints([samples]);
  });
  return createCard("Capacity", trend, createElement("div.capacity", usage, chart.element));
}

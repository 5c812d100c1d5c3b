// A line chart over time, drawn by Chart.js.
/* global Chart */

import "./chart.min.js";
import {createElement} from "./dom.js";
import {DAY_MS, formatDateTime, formatTime} from "./format.js";

const MIN_TIME_RANGE_MS = 60000;
const TICK_STEPS_MS = [15, 30, 60, 120, 300, 900, 3600, 3 * 3600, 6 * 3600, 86400, 3 * 86400,
                       10 * 86400].map(seconds => seconds * 1000);
const MIN_TICK_DISTANCE_PX = 90;
const MAX_TICK_COUNT = 5;

const getColor = name => getComputedStyle(document.body).getPropertyValue(`--${name}`).trim();

function buildTimeTicks(axis) {
  const maxCount = Math.max(3, axis.chart.width / MIN_TICK_DISTANCE_PX);
  const step = TICK_STEPS_MS.find(size => axis.max - axis.min <= size * maxCount);
  axis.ticks = [];
  for (let value = Math.ceil(axis.min / step) * step; value <= axis.max; value += step) {
    axis.ticks.push({value});
  }
}

function buildBinaryTicks(axis) {
  const step = 2 ** Math.ceil(Math.log2(axis.max / (MAX_TICK_COUNT - 1)));
  axis.max = Math.ceil(axis.max / step) * step;
  axis.ticks = Array.from({length: axis.max / step + 1}, (_, index) => ({value: index * step}));
}

function formatTimeTick(time) {
  return this.max - this.min > DAY_MS ? formatDateTime(time).slice(5, 16) : formatTime(time);
}

// `series` has {label, color} for each line. A line is interrupted where samples are more than
// `maxGapMs` apart. With `isBinary`, the value axis has powers of 2 as its steps.
// The chart is destroyed when `signal` aborts.
export function createTimeChart(signal, {series, formatValue, maxGapMs = Infinity, isBinary}) {
  const label = series.map(line => line.label).join(", ");
  const canvas = createElement("canvas", {role: "img", "aria-label": label});
  const element = createElement("div.chart", canvas);
  const ticks = {color: () => getColor("muted"), maxRotation: 0};
  Chart.defaults.font = {family: getComputedStyle(document.body).fontFamily, size: 11};
  const chart = new Chart(canvas, {
    type: "line",
    data: {datasets: series.map(line => ({
      label: line.label, data: [], spanGaps: maxGapMs, fill: series.length === 1,
      borderColor: getColor(line.color), backgroundColor: `${getColor(line.color)}22`,
      borderWidth: 2, pointRadius: 0, cubicInterpolationMode: "monotone",
    }))},
    options: {
      animation: false,
      maintainAspectRatio: false,
      interaction: {mode: "index", intersect: false},
      plugins: {
        legend: {display: false},
        tooltip: {callbacks: {
          title: ([item]) => item ? formatDateTime(item.parsed.x) : "",
          label: item => `${item.dataset.label}: ${formatValue(item.parsed.y)}`,
        }},
      },
      scales: {
        x: {type: "linear", afterBuildTicks: buildTimeTicks, grid: {display: false},
            afterFit: axis => Object.assign(axis, {paddingLeft: 0, paddingRight: 22}),
            ticks: {...ticks, callback: formatTimeTick}},
        y: {min: 0, suggestedMax: 4, afterBuildTicks: isBinary ? buildBinaryTicks : undefined,
            grid: {color: () => getColor("border"), drawBorder: false},
            ticks: {...ticks, maxTicksLimit: MAX_TICK_COUNT,
                    callback: value => formatValue(value)}},
      },
    },
  });
  signal.addEventListener("abort", () => chart.destroy());

  // `pointLists` has a list of {x: time, y: value} for each line.
  function showPoints(pointLists) {
    const max = Date.now();
    const min = Math.min(pointLists[0][0]?.x ?? max, max - MIN_TIME_RANGE_MS);
    Object.assign(chart.options.scales.x, {min, max});
    pointLists.forEach((points, index) => {
      chart.data.datasets[index].data = points;
    });
    chart.update();
  }

  return {element, showPoints};
}

// Converts between the API's values and text. An unknown value is null, and is shown as a dash.

export const DAY_MS = 86400000;

const SIZE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"];
const DURATION_UNITS = [[86400, "d"], [3600, "h"], [60, "min"], [1, "s"]];

const allowNull = format => value => Number.isFinite(value) ? format(value) : "–";
const formatDigits = value =>
  value.toLocaleString("en-US", {maximumSignificantDigits: Math.abs(value) >= 1000 ? 4 : 3});

export const formatCount = allowNull(count => Math.round(count).toLocaleString("en-US"));
export const formatCompactCount = allowNull(
  count => count.toLocaleString("en-US", {notation: "compact", maximumSignificantDigits: 3}));
export const formatPercent = allowNull(percent => `${Math.round(percent)}%`);
export const formatLatency = allowNull(microseconds => microseconds < 1000 ?
  `${formatDigits(microseconds)} µs` : `${formatDigits(microseconds / 1000)} ms`);

export const formatSize = allowNull(bytes => {
  const index = Math.floor(Math.log2(Math.max(bytes, 1)) / 10);
  return `${formatDigits(bytes / 1024 ** index)} ${SIZE_UNITS[index]}`;
});

export const formatDuration = allowNull(seconds => {
  const [unitSeconds, unit] = DURATION_UNITS.find(([size]) => seconds >= 2 * size) ?? [1, "s"];
  return `${formatCount(seconds / unitSeconds)} ${unit}`;
});

export const formatQuantity = (count, noun) =>
  `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

// In the browser's time zone. The Swedish locale has the ISO order.
export const formatDateTime = time => time === null ? "–" : new Date(time).toLocaleString("sv");
export const formatTime = time => new Date(time).toLocaleTimeString("sv");

export const formatSentence = text =>
  text.charAt(0).toUpperCase() + text.slice(1) + (text.endsWith(".") ? "" : ".");

// Accepts 100G, 1.5 TiB or 512 B. Units are powers of 1024, as in the commands.
export function parseSize(text) {
  const match = /^(\d+(?:\.\d+)?)\s*(?:([KMGTP])(?:iB)?|B)$/i.exec(text);
  const exponent = match?.[2] ? "KMGTP".indexOf(match[2].toUpperCase()) + 1 : 0;
  const bytes = Number(match?.[1]) * 1024 ** exponent;
  if (!Number.isSafeInteger(bytes)) {
    throw new Error(`the size "${text}" is invalid; expected whole bytes below 8 PiB with a ` +
                    "unit, such as 512 MiB, 100G or 1.5 TiB");
  }
  return bytes;
}

// The inverse of parseSize, without rounding.
export function formatExactSize(bytes) {
  const index = Math.max(0, SIZE_UNITS.findLastIndex(
    (unit, exponent) => bytes > 0 && exponent <= 5 && bytes % 1024 ** exponent === 0));
  return `${bytes / 1024 ** index} ${SIZE_UNITS[index]}`;
}

export const parseNames = text => text.split(/[\s,]+/).filter(Boolean);

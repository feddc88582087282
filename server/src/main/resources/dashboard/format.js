// Formats numbers and times for display.

const COMPACT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const SIGNIFICANT = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const TIME = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });
const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB", "PB"];

export function formatCount(count) {
  return count.toLocaleString("en");
}

export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatCompact(value) {
  return COMPACT.format(value);
}

export function formatBytes(bytes) {
  const exponent = Math.floor(Math.log10(Math.max(1, bytes)) / 3);
  return `${SIGNIFICANT.format(bytes / 1000 ** exponent)} ${BYTE_UNITS[exponent]}`;
}

export function formatDuration(seconds) {
  if (seconds > 0 && seconds < 1) {
    return `${SIGNIFICANT.format(1000 * seconds)} ms`;
  }
  if (seconds < 120) {
    return `${SIGNIFICANT.format(seconds)} s`;
  }
  const minutes = Math.round(seconds / 60);
  return minutes < 120 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

export function formatShare(part, whole) {
  return `${SIGNIFICANT.format(whole > 0 ? (100 * part) / whole : 0)}%`;
}

export function formatRatio(ratio) {
  return `${ratio.toFixed(2)}×`;
}

export function formatTime(isoTime) {
  return TIME.format(new Date(isoTime));
}

export function sumValues(items, getValue) {
  return items.reduce((sum, item) => sum + getValue(item), 0);
}

// Formats numbers and times for display. An unknown value is a dash.

const UNKNOWN = "–";
const INTEGER = new Intl.NumberFormat("en-US");
const COMPACT = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });
const THREE_DIGITS = new Intl.NumberFormat("en-US", { maximumSignificantDigits: 3 });
const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB"];

/** Orders `worker-2` before `worker-10`. */
export const compareNames = new Intl.Collator("en", { numeric: true }).compare;

export function formatInteger(value) {
  return INTEGER.format(value);
}

export function formatCount(count, noun) {
  return `${INTEGER.format(count)} ${noun}${count === 1 ? "" : "s"}`;
}

export function formatCompact(value) {
  return value === null ? UNKNOWN : COMPACT.format(value);
}

export function formatBytes(bytes) {
  const exponent = Math.min(BYTE_UNITS.length - 1, Math.floor(Math.log10(Math.max(1, bytes)) / 3));
  return `${THREE_DIGITS.format(bytes / 1000 ** exponent)} ${BYTE_UNITS[exponent]}`;
}

export function formatMillis(millis) {
  if (millis === null) {
    return UNKNOWN;
  }
  return millis < 1000 ? `${THREE_DIGITS.format(millis)} ms` : `${THREE_DIGITS.format(millis / 1000)} s`;
}

export function formatClockTime(time) {
  return new Date(time).toLocaleTimeString("en-GB");
}

/** Turns a name of the API, such as `worker_lost`, into words. */
export function formatLabel(name) {
  return name.replaceAll("_", " ");
}

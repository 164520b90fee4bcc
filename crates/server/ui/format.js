// Times, numbers and log text for display. All times are shown in UTC, as the API returns them.

/** @import { Line } from "./records" */

/**
 * Milliseconds since the Unix epoch, with the microseconds that `Date` would drop.
 * @param {string} time
 */
export function parseTime(time) {
  return Date.parse(time) + Number(time.slice(23, 26)) / 1000;
}

/** @param {string} time */
export function formatTime(time) {
  return `${time.slice(0, 10)} ${time.slice(11, 19)}`;
}

/** @param {string} time */
export function formatTimeOfDay(time) {
  return time.slice(11, 23);
}

/** @param {number} count */
export function formatCount(count) {
  return count.toLocaleString("en-US");
}

/** @param {number} milliseconds */
export function formatMilliseconds(milliseconds) {
  return `${milliseconds.toFixed(Math.abs(milliseconds) < 1000 ? 1 : 0)} ms`;
}

/**
 * The event's text, with U+FFFD for bytes that are not UTF-8.
 * @param {Line} line
 */
export function getText(line) {
  const decode = (/** @type {string} */ base64) =>
    new TextDecoder().decode(Uint8Array.from(atob(base64), (character) => character.charCodeAt(0)));
  return line.text ?? decode(line.text_base64 ?? "");
}

/**
 * The start of the event's message and other fields, on one line.
 * @param {Line} line
 */
export function getPreview(line) {
  return `${line.message.split("\n", 1)[0]}  ${line.fields}`.slice(0, 400).replace(/\p{Cc}+/gu, " ");
}

/**
 * A value as a quoted string of the query language.
 * @param {string} value
 */
export function quoteValue(value) {
  return `"${value.replace(/["\\]/g, "\\$&")}"`;
}

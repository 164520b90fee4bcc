// Times, numbers and log text for display. All times are shown in UTC, as the API returns them.

/** @import { Line } from "./records" */

const MAX_PREVIEW_LENGTH = 400;
/** @type {Record<string, number>} */
const UNIT_MILLISECONDS = { ms: 1, s: 1000, m: 60_000, h: 3_600_000, d: 86_400_000, w: 604_800_000 };
/** As in `c.e.Orders#175 TraceID: 85e4… SpanID: f8e1… `. */
const ID_PREFIX = /^(?:\S{1,200} +)?(?:(?:trace|span)_?id[:=] ?[0-9a-f]{16,32} +)+/i;
const DURATION_TERM = /([\d.]+)\s*((?:millisecond|second|sec|minute|min|hour|hr|day|week)s?|ms|[smhdw])\s*/gy;
// biome-ignore lint/suspicious/noControlCharactersInRegex: A terminal's control sequences start with ESC, which a decoded hyperlink lacks.
const CONTROL_SEQUENCE = /\x1b\[[0-?]*[ -/]*[@-~]|\x1b?\]8;[^;\s]*;[^\s\x07\x1b\\]*(?:\x07|\x1b?\\)/g;

/** @param {string} time */
export function formatTime(time) {
  return `${time.slice(0, 10)} ${time.slice(11, 19)}`;
}

/**
 * With milliseconds, and with the date unless it is today's.
 * @param {string} time
 */
export function formatRowTime(time) {
  const isToday = time.slice(0, 10) === new Date().toISOString().slice(0, 10);
  return time.slice(isToday ? 11 : 0, 23).replace("T", " ");
}

/**
 * @param {string} time
 * @param {number} milliseconds
 */
export function addMilliseconds(time, milliseconds) {
  return new Date(Date.parse(time) + milliseconds).toISOString();
}

/** @param {number} count */
export function formatCount(count) {
  return count.toLocaleString("en-US");
}

/**
 * @param {number} count
 * @param {string} noun In the singular.
 */
export function formatQuantity(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/**
 * A small share keeps two digits, so that it does not look like 0.
 * @param {number} fraction
 */
export function formatShare(fraction) {
  return `${fraction < 0.1 ? Number((100 * fraction).toPrecision(2)) : Math.round(100 * fraction)}%`;
}

/** @param {number} number */
export function formatNumber(number) {
  return number.toLocaleString("en-US", { maximumSignificantDigits: 3 });
}

/**
 * @param {Record<string, string | null>} group
 * @param {string} [by] The names of its fields, in the order of display.
 */
export function formatGroup(group, by = "") {
  const names = by.split(",").map((name) => name.trim());
  const entries = Object.entries(group).sort(([left], [right]) => names.indexOf(left) - names.indexOf(right));
  return cleanText(entries.map(([, value]) => (value === "" ? "(empty)" : (value ?? "(absent)"))).join(" "));
}

/**
 * The milliseconds of a duration such as `1h30m` or `1 day`, or NaN.
 * @param {string} [text]
 */
export function parseDuration(text = "") {
  const terms = [...text.trim().matchAll(DURATION_TERM)];
  if (terms.map(([term]) => term).join("") !== text.trim() || terms.length === 0) return Number.NaN;
  return terms.reduce(
    (sum, [, number, unit]) =>
      sum + Number(number) * UNIT_MILLISECONDS[/^m(s|illi)/.test(unit) ? "ms" : unit[0]],
    0,
  );
}

/** @param {number} bytes */
export function formatBytes(bytes) {
  const options = /** @type {const} */ ({
    notation: "compact",
    style: "unit",
    unit: "byte",
    unitDisplay: "narrow",
  });
  return bytes.toLocaleString("en-US", options).replace("BB", "GB");
}

/** @param {number | null} milliseconds */
export function formatMilliseconds(milliseconds) {
  if (milliseconds === null) return "–";
  return Math.abs(milliseconds) < 1000
    ? `${Number(milliseconds.toFixed(1)).toFixed(1)} ms`
    : `${(milliseconds / 1000).toFixed(2)} s`;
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
 * Removes color codes and the targets of hyperlinks, and spells out the characters that would reorder the text around them.
 * @param {string} text
 */
export function cleanText(text) {
  const spellOut = (/** @type {string} */ character) =>
    `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`;
  return text.replace(CONTROL_SEQUENCE, "").replace(/\p{Bidi_Control}/gu, spellOut);
}

/**
 * The start of the event's message and other fields, on one line. A logger's name and IDs that lead the message come last.
 * @param {Line} line
 */
export function getPreview(line) {
  const [firstLine] = line.message.trimStart().split("\n", 1);
  const [prefix = ""] = ID_PREFIX.exec(firstLine) ?? [];
  const parts = [firstLine.slice(prefix.length), line.fields, prefix];
  const text = cleanText(
    parts
      .filter(Boolean)
      .join("  ")
      .slice(0, 2 * MAX_PREVIEW_LENGTH),
  );
  return text.slice(0, MAX_PREVIEW_LENGTH).replace(/\p{Cc}+/gu, " ");
}

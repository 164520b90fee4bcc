// Reads and extends the text of a query.

import { NO_SELECTION, readUrl } from "./url.js";

/** The spellings of 64 or 128 bits, and the headers that carry them. The group of each is the ID. */
const TRACE_IDS = [
  /^([0-9a-f]{32}|[0-9a-f]{16}|\d{17,20})$/i,
  /^((?:req-)?[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})$/i,
  /^(?:traceparent\W+)?[0-9a-f]{2}-([0-9a-f]{32})-[0-9a-f]{16}-[0-9a-f]{2}$/i,
  // X-Ray, B3 and Jaeger.
  /^(?:x-amzn-trace-id\W+)?(?:root=)?(1-[0-9a-f]{8}-[0-9a-f]{24})(?:;\S*)?$/i,
  /^([0-9a-f]{32}|[0-9a-f]{16})(?:-[0-9a-f]{16}(?:-[01d](?:-[0-9a-f]{16})?)?|(?::[0-9a-f]{1,16}){3})$/i,
  // A ULID, and base64.
  /^([0-7][0-9a-hjkmnp-tv-z]{25})$/i,
  /^([a-z0-9+/]{22}==|[a-z0-9+/]{11}=(?<=\d.*))$/i,
];
/** A filter that may be a pasted ID: one word with a digit, or the field of an ID with its value. */
const POSSIBLE_ID =
  /^(?:([\w.@-]*(?:trace|request|correlation)[_.-]?id)[=:]\s*"?([^\s"*]+)"?|((?=.*\d)\w[\w.+/-]{7,}))$/i;
/** A term with an optional negation and field: a quoted or a bare value. */
const TERM = /(not\s+|[-!])?(?:([\w.@]+)(!=|!~|[<>]=?|[:=~]))?(?:"((?:[^"\\]|\\.)*)"|([^\s(){}"]+))/giu;
const KEYWORDS = /^(and|or|not|then|times|within|in)$/i;
/** The canonical names, and those whose own leading dot a query would drop. */
const HIDING_NAME = /^(time|level|message|service|(trace|request|span|parent_span)_id|node|path|\..*)$/s;
/** Ends a group whose value is too long. */
const GROUP_HASH = /…[0-9a-f]{32}$/;
/** Ends a group with an escaped byte if another group has the text of that escape. */
const BYTES_MARK = /(?<=\\x[89a-f][0-9a-f].*) \(not UTF-8\)$/s;

/**
 * The API's command and query for what the user typed. In quotes, a trace ID is searched as a word.
 * @param {string} text
 */
export function detectCommand(text) {
  const [id] = TRACE_IDS.flatMap((spelling) => spelling.exec(text.trim())?.[1] ?? []);
  if (id) return { command: "trace", query: id };
  return { command: /^[\s(]*\{/.test(text) ? "traces" : "search", query: text };
}

/**
 * The ID that the filter `text` may stand for, and whether a field's name says so.
 * @param {string} text
 */
export function findPossibleId(text) {
  const [, field, value, word] = POSSIBLE_ID.exec(text.trim()) ?? [];
  return { id: /** @type {string | undefined} */ (value ?? word), isNamed: Boolean(field) };
}

/**
 * A value as a quoted string of the query language.
 * @param {string} value
 */
export function quoteValue(value) {
  return `"${value.replace(/["\\]/g, "\\$&")}"`;
}

/** @param {string} text */
export function escapeRegex(text) {
  return text.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&");
}

/** @param {string} field */
export function formatName(field) {
  return /^\.?[a-z_@][\w.@]*$/i.test(field) ? field : quoteValue(field);
}

/**
 * The name in a query of the field that an event has logged as `name`.
 * @param {string} name
 */
export function getLoggedName(name) {
  return HIDING_NAME.test(name) ? `.${name}` : name;
}

/**
 * The filter for events whose `field` has `value` in any letter case or spelling, or that lack it.
 * @param {string} field
 * @param {string | null} value
 */
export function formatTerm(field, value) {
  return value === null ? `not ${formatName(field)}:*` : `${formatName(field)}:${quoteValue(value)}`;
}

/**
 * Like `formatTerm`, for exactly `value`.
 * @param {string} field
 * @param {string | null} value
 * @param {boolean} [isGroup] `value` spells out the bytes that are not UTF-8, and may be cut.
 */
export function formatExactTerm(field, value, isGroup = false) {
  if (value === null) return `${formatName(field)}!~""`;
  const name = isGroup ? value.replace(BYTES_MARK, "") : value;
  const start = isGroup ? name.replace(GROUP_HASH, "") : name;
  const text = escapeRegex(start).replace(/\p{Cc}/gu, (code) => `\\x{${code.charCodeAt(0).toString(16)}}`);
  const regex = isGroup
    ? text.replace(/\\(\\x[89a-f][0-9a-f])/g, name === value ? "(?-u:$1|$&)" : "(?-u:$1)")
    : text.replaceAll("\ufffd", "(?-u:[\\x80-\\xff]{1,3})");
  return `${formatName(field)}~${quoteValue(`^${regex}${start === name ? "$" : ""}`)}`;
}

/**
 * The query of `command` narrowed to the lines or traces that have `filter`, or lack it.
 * @param {string} command
 * @param {string} query
 * @param {string} filter One term if `isExcluded` and `command` is `search`.
 * @param {boolean} [isExcluded]
 */
export function addFilter(command, query, filter, isExcluded = false) {
  const operand = /\bor\b|\|\|/i.test(query) ? `(${query})` : query;
  const negation = isExcluded ? "not " : "";
  return command === "traces" ? `${operand} and ${negation}{${filter}}` : `${operand} ${negation}${filter}`;
}

/**
 * The page's parameters with `filter` added to its query. For a trace ID, the filter searches the lookup's window.
 * @param {string} filter
 * @param {boolean} [isExcluded]
 * @param {boolean} [needsMargin] The event lies outside the window, where only a negated step sees it.
 */
export function narrowQuery(filter, isExcluded = false, needsMargin = false) {
  const parameters = readUrl();
  const command = parameters.command ?? detectCommand(parameters.query).command;
  const query =
    command === "traces" && needsMargin && !isExcluded
      ? `(${parameters.query}) and not (${addFilter(command, parameters.query, filter, true)})`
      : addFilter(command, parameters.query, filter, isExcluded);
  const changes =
    command === "trace"
      ? { query: `${isExcluded ? "not " : ""}${filter}`, since: parameters.since ?? "all" }
      : { query };
  return /** @type {Record<string, string>} */ ({ ...parameters, ...NO_SELECTION, command: "", ...changes });
}

/**
 * Finds the words, phrases and values that `query` asks for. Returns `undefined` if it has none.
 * @param {string} query
 */
export function createHighlighter(query) {
  const terms = [...query.replace(/\b(times|within)\s+\S+/gi, "").matchAll(TERM)];
  const texts = terms.flatMap(([, negation, field, operator = ":", quoted, bare = ""]) => {
    const isText = ":=".includes(operator) && !["level", "service", "node"].includes(field);
    if (negation || !isText || KEYWORDS.test(bare)) return [];
    return quoted ? [quoted.replace(/\\(["\\])/g, "$1")] : bare.split("*").filter(Boolean);
  });
  const escaped = texts.map(escapeRegex);
  return escaped.length > 0 ? new RegExp(`(${escaped.join("|")})`, "iu") : undefined;
}

// Reads and extends the text of a query.

import { NO_SELECTION, readUrl } from "./url.js";

/** 32 hexadecimal digits, a UUID with or without `req-`, or a `traceparent` with or without its name. */
const TRACE_ID =
  /^(?:([0-9a-f]{32}|(?:req-)?[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})|(?:traceparent\W+)?[0-9a-f]{2}-([0-9a-f]{32})-[0-9a-f]{16}-[0-9a-f]{2})$/i;
/** A term with an optional negation and field: a quoted or a bare value. */
const TERM = /(not\s+|[-!])?(?:([\w.@]+)(!=|!~|[<>]=?|[:=~]))?(?:"((?:[^"\\]|\\.)*)"|([^\s(){}"]+))/giu;
const KEYWORDS = /^(and|or|not|then|times|within|in)$/i;

/**
 * The API's command and query for what the user typed. In quotes, a trace ID is searched as a word.
 * @param {string} text
 */
export function detectCommand(text) {
  const id = TRACE_ID.exec(text.trim());
  if (id) return { command: "trace", query: id[1] ?? id[2] };
  return { command: /^[\s(]*\{/.test(text) ? "traces" : "search", query: text };
}

/**
 * A value as a quoted string of the query language.
 * @param {string} value
 */
export function quoteValue(value) {
  return `"${value.replace(/["\\]/g, "\\$&")}"`;
}

/**
 * The filter for events whose `field` has `value`, or that lack it.
 * @param {string} field
 * @param {string | null} value
 */
export function formatTerm(field, value) {
  const name = /^[a-z_@][\w.@]*$/i.test(field) ? field : quoteValue(field);
  return value === null ? `not ${name}:*` : `${name}:${quoteValue(value)}`;
}

/**
 * The page's parameters with its query narrowed to the lines or traces that have `filter`, or lack it.
 * @param {string} filter
 * @param {boolean} [isExcluded]
 */
export function narrowQuery(filter, isExcluded = false) {
  const parameters = readUrl();
  const command = parameters.command ?? detectCommand(parameters.query).command;
  const operand = /\bor\b/i.test(parameters.query) ? `(${parameters.query})` : parameters.query;
  const term = isExcluded ? `not ${filter}` : filter;
  /** @type {Record<string, string>} */
  const queries = {
    search: `${operand} ${term}`,
    traces: `${operand} and ${isExcluded ? "not " : ""}{${filter}}`,
    trace: term,
  };
  return { ...parameters, ...NO_SELECTION, command: "", query: queries[command] };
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
  const escaped = texts.map((text) => text.replace(/[\\^$.*+?()[\]{}|]/g, "\\$&"));
  return escaped.length > 0 ? new RegExp(`(${escaped.join("|")})`, "iu") : undefined;
}

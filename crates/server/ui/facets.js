// The rows beside the results. A row with a count links only to a query that lists exactly what the row counted.

import { createElement } from "./dom.js";
import { cleanText } from "./format.js";
import { addFilter, escapeRegex, formatExactTerm, formatName, formatTerm, quoteValue } from "./query-text.js";
import { formatUrl, navigate } from "./url.js";

/** @import { Parameters } from "./url.js" */

export const ERROR_PREFIX = "first_error.";
const SINGLE_STEP = /^\s*\{([^{}]*)\}\s*$/;
/** @type {(typeof formatTerm)[]} */
const GROUP_FORMATS = [formatTerm, (field, value) => formatExactTerm(field, value, true)];
const WILDCARD = "<*>";
/** The template of an access log's message: the request and the status. */
const ACCESS_TEMPLATE = /^(\S+ \S+) (\d{3})$/;

/**
 * @param {string} label
 * @param {string[]} figures
 * @param {Parameters | Promise<Parameters | undefined>} [target] The page that the row opens.
 */
export function createFacet(label, figures, target) {
  const text = cleanText(label);
  const cells = figures.map((figure) => createElement("span", "muted", figure));
  const row = createElement("a", "row", createElement("span", "text", text), ...cells);
  row.title = text;
  if (target instanceof Promise) {
    row.ariaBusy = "true";
    row.onclick = () => target.then((parameters) => parameters && row.isConnected && navigate(parameters));
    target.then((parameters) => {
      row.ariaBusy = row.onclick = null;
      if (parameters) row.href = formatUrl(parameters);
      else row.title += "\nNo filter was found that selects exactly these.";
    });
  } else if (target) {
    row.href = formatUrl(target);
  }
  return row;
}

/**
 * The filters that may select the events of a group, the most readable first.
 * @param {Record<string, string | null>} group
 * @param {string | undefined} pattern Set if the group has traces.
 * @returns {{filter: string, isExcluded: boolean}[]}
 */
export function listGroupFilters(group, pattern) {
  const entries = Object.entries(group);
  if (!pattern) {
    const formatTerms = (/** @type {typeof formatTerm} */ format) =>
      entries.map(([field, value]) => format(field, value)).join(" ");
    return GROUP_FORMATS.map((format) => ({
      filter: formatTerms(format),
      isExcluded: false,
    }));
  }
  const [[name, value]] = entries;
  const [prefix, field] = name.startsWith(ERROR_PREFIX)
    ? ["level>=error ", name.slice(ERROR_PREFIX.length)]
    : ["", name];
  if (value === null) return [{ filter: `${prefix}${formatName(field)}:*`, isExcluded: true }];
  // The value of a matching event comes before those of the trace's other events.
  const [, step] = (!prefix && SINGLE_STEP.exec(pattern)) || [];
  const filters = GROUP_FORMATS.map((format) => prefix + format(field, value));
  if (step) filters.unshift(addFilter("search", step, filters[0]));
  return filters.map((filter) => ({ filter, isExcluded: false }));
}

/**
 * The filters that may select the events of a template, the most readable first. None is certain to, since a template
 * leaves out parts of the message, and depends on the other messages of the result.
 * @param {string} template
 */
export function listTemplateFilters(template) {
  const formatWords = (/** @type {string} */ text) =>
    escapeRegex(text).replaceAll(escapeRegex(WILDCARD), "\\S+").replaceAll(" ", "\\s+");
  const [, request, status] = ACCESS_TEMPLATE.exec(template) ?? [];
  const phrases = template.split(/<\*>| \| /).flatMap((phrase) => phrase.trim() || []);
  const [longest] = phrases.toSorted((left, right) => right.length - left.length);
  const [firstLine, ...exception] = template.split(" | ").map(formatWords);
  const words = phrases.flatMap((phrase) => phrase.split(" ")).map(escapeRegex);
  const regexes = [
    request && `^"${formatWords(request)}(?: HTTP/\\S+)?" ${status}\\b`,
    ...(exception.length > 0
      ? [`(?s)^\\s*${firstLine}\\s.*${exception.join(".*")}`]
      : [`^\\s*${firstLine}\\s*$`, `^\\s*${firstLine}\\s*(?:\\n|$)`]),
    `(?s)${words.join(".*")}`,
  ];
  return [
    longest ? quoteValue(longest) : "*",
    ...regexes.flatMap((regex) => (regex ? `message~${quoteValue(regex)}` : [])),
  ];
}

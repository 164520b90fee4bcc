// The rows beside the results. A row with a count links only to a query that lists exactly what the row counted.

import { createElement } from "./dom.js";
import { cleanText } from "./format.js";
import { listStepFilters } from "./pattern-text.js";
import { addFilter, escapeRegex, formatExactTerm, formatName, formatTerm, quoteValue } from "./query-text.js";
import { formatUrl, navigate } from "./url.js";

/** @import { Row } from "./records" */
/** @import { Candidate } from "./row-links.js" */
/** @import { Parameters } from "./url.js" */
/** @typedef {Candidate & {exclusion: string}} GroupCandidate With the query for the other results. */

export const ERROR_PREFIX = "first_error.";
/** The number of a pattern's last steps that are tried as the source of a group's value. */
const MAX_TRIED_STEP_COUNT = 2;
/** @type {(typeof formatTerm)[]} */
const GROUP_FORMATS = [formatTerm, (field, value) => formatExactTerm(field, value, true)];
const CLICK_TIMEOUT_MILLISECONDS = 3000;
const WILDCARD = "<*>";
/** The template of an access log's message: the request and the status. */
const ACCESS_TEMPLATE = /^(\S+ \S+) (\d{3})$/;

/**
 * The result of a link's check, or `undefined` if it takes longer than a click should.
 * @template Target
 * @param {Promise<Target>} check
 * @returns {Promise<Target | undefined>}
 */
export function limitWait(check) {
  return Promise.race([check, new Promise((resolve) => setTimeout(resolve, CLICK_TIMEOUT_MILLISECONDS))]);
}

/**
 * @param {string} label
 * @param {string[]} figures
 * @param {Parameters | Promise<Parameters | undefined>} [target] The page that the row opens.
 * @param {() => void} [openNearest] Handles a click if `target` is `undefined` or late.
 */
export function createFacet(label, figures, target, openNearest) {
  const text = cleanText(label);
  const cells = figures.map((figure) => createElement("span", "muted", figure));
  const row = createElement("a", "row", createElement("span", "text", text), ...cells);
  row.title = text;
  if (target instanceof Promise) {
    row.ariaBusy = "true";
    const openTarget = async () => {
      const parameters = await (openNearest ? limitWait(target) : target);
      if (!row.isConnected) return;
      if (parameters) navigate(parameters);
      else openNearest?.();
    };
    row.onclick = openTarget;
    target.then((parameters) => {
      row.ariaBusy = null;
      if (parameters) {
        Object.assign(row, { href: formatUrl(parameters), onclick: null });
        return;
      }
      row.title += "\nNo filter was found that selects exactly these.";
      if (!openNearest) return;
      Object.assign(row, { role: "button", tabIndex: 0 });
      row.onkeydown = ({ key }) => key === "Enter" && row.click();
    });
  } else if (target) {
    row.href = formatUrl(target);
  }
  return row;
}

/**
 * The queries that may list the results of a group, the most readable first.
 * @param {string} command
 * @param {string} query
 * @param {Row} row
 * @param {Row[]} rows All listed groups.
 * @param {number} total The number of results of `query`.
 * @returns {GroupCandidate[]}
 */
export function listGroupCandidates(command, query, { group, count }, rows, total) {
  const entries = Object.entries(group);
  if (command === "search") {
    return GROUP_FORMATS.map((format) => {
      const filter = entries.map(([field, value]) => format(field, value)).join(" ");
      return {
        query: addFilter(command, query, filter),
        exclusion: addFilter(command, query, `(${filter})`, true),
      };
    });
  }
  const [[name, value]] = entries;
  const [prefix, field] = name.startsWith(ERROR_PREFIX)
    ? ["level>=error ", name.slice(ERROR_PREFIX.length)]
    : ["", name];
  const splitBy = (/** @type {string} */ filter) =>
    [false, true].map((isExcluded) => addFilter(command, query, filter, isExcluded));
  /** A negated step keeps each trace's match time and group. */
  const selectLacking = (/** @type {string} */ filter) => {
    const [having, lacking] = splitBy(filter);
    return { query: lacking, exclusion: having };
  };
  /** A further step moves match times and groups. So no other trace may have its event, and it may add no trace. */
  const selectHaving = (/** @type {string} */ filter) => {
    const [having, lacking] = splitBy(filter);
    /** @type {[string, number][]} */
    const totals = [
      [lacking, total - count],
      [`(${query}) or (${having})`, total],
    ];
    return { query: having, exclusion: lacking, totals };
  };
  if (value === null) return [selectLacking(`${prefix}${formatName(field)}:*`)];
  const filters = GROUP_FORMATS.map((format) => prefix + format(field, value));
  // The value of a matching event comes before those of the trace's other events.
  const steps = prefix ? [] : listStepFilters(query).slice(-MAX_TRIED_STEP_COUNT).reverse();
  const stepFilters = steps.map((step) => addFilter("search", step, filters[0]));
  const otherTerms = rows.flatMap(({ group: { [name]: other } }) =>
    other === null || other === value ? [] : formatTerm(field, other),
  );
  const ordered =
    steps.length === 1 ? [...stepFilters, ...filters] : [filters[0], ...stepFilters, filters[1]];
  const candidates = /** @type {GroupCandidate[]} */ (ordered.map(selectHaving));
  if (otherTerms.length > 0) candidates.push(selectLacking(`${prefix}(${otherTerms.join(" or ")})`));
  return candidates;
}

/**
 * The option `group` that selects exactly the traces of `row`, or all others.
 * @param {Parameters} query
 * @param {Row} row
 * @param {boolean} isExcluded
 */
export function addGroupFilter({ query, group: previous }, { group }, isExcluded) {
  const [[name, value]] = Object.entries(group);
  const text = value === null ? "" : `=${/^[\w./@-]+$/.test(value) ? value : JSON.stringify(value)}`;
  const filter = `${isExcluded ? "!" : ""}${listStepFilters(query).length}:${name}${text}`;
  return previous ? `${previous}\n${filter}` : filter;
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

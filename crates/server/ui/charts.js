// What stands beside the results: the histogram, and the lists that point to a cause.

import { runQuery, streamRevisions } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { addMilliseconds, cleanText, formatCount, formatShare } from "./format.js";
import { chooseStep, createHistogram } from "./histogram.js";
import { formatTerm, narrowQuery, quoteValue } from "./query-text.js";
import { createCoverageNote } from "./summary.js";
import { createLink, NO_SELECTION, navigate, readUrl } from "./url.js";

/** @import { Result, TimeWindow } from "./records" */
/** @import { Parameters } from "./url.js" */

const MAX_GROUP_COUNT = 20;
const MAX_CAUSE_COUNT = 6;
/** `patterns` reads every matching event, so a broad query must not load the fleet for long. */
const CAUSE_TIMEOUT = "10s";
/** A message is new if it is absent from this share of the window, at its start. */
const BASELINE_SHARE = 0.1;
const ERROR_PREFIX = "first_error.";

/**
 * @param {string} command `search` or `traces`.
 * @param {Parameters & TimeWindow} query
 * @param {boolean} hasMatches
 * @param {AbortSignal} signal
 */
export async function showCharts(command, query, hasMatches, signal) {
  const countCommand = command === "search" ? "stats" : "traces";
  /**
   * Fills the element `id` with each revision of a query.
   * @param {string} id
   * @param {string} chartCommand
   * @param {Parameters} parameters
   * @param {(result: Result) => (Node | string)[]} createContent
   */
  const showChart = async (id, chartCommand, parameters, createContent) => {
    for await (const result of streamRevisions(
      chartCommand,
      { ...query, ...parameters, revisions: "true" },
      signal,
    )) {
      const content = createContent(result);
      getElement(id).replaceChildren(
        ...content,
        content.length > 0 ? createCoverageNote(result.summary) : "",
      );
    }
  };
  const showGroups = (
    /** @type {string} */ id,
    /** @type {string} */ title,
    /** @type {string} */ by,
    /** @type {number} */ limit,
  ) =>
    showChart(id, countCommand, { by, top: String(limit + 1) }, (result) =>
      createGroups(result, title, limit),
    );
  const step = chooseStep(query);
  const zoom = (/** @type {TimeWindow} */ window) => navigate({ ...readUrl(), ...NO_SELECTION, ...window });
  const { by } = readUrl();
  await Promise.all([
    showChart("histogram", countCommand, { step: `${step}ms` }, (result) =>
      createHistogram(result, query, step, zoom),
    ),
    by && showGroups("groups", `By ${by}`, by, MAX_GROUP_COUNT),
  ]);
  if (!hasMatches) return;
  const limits = { limit: String(MAX_CAUSE_COUNT), timeout: CAUSE_TIMEOUT };
  const showPatterns = async () => {
    const title = command === "search" ? "Messages" : "Warnings and errors in this window";
    const parameters = { ...query, ...limits, query: command === "search" ? query.query : "level>=warn" };
    const baseline = BASELINE_SHARE * (Date.parse(query.until) - Date.parse(query.since));
    const newSince = addMilliseconds(query.since, baseline);
    const added = await runQuery("patterns", { ...parameters, "new-since": newSince }, signal);
    await showChart("patterns", "patterns", parameters, (result) => createPatterns(result, added, title));
  };
  await Promise.all([
    command === "traces" &&
      showGroups("origins", "Where errors begin", `${ERROR_PREFIX}service`, MAX_CAUSE_COUNT),
    showChart("differences", "compare", limits, createDifferences),
    showPatterns(),
  ]);
}

/** @param {Result} result */
function createDifferences({ difference: differences = [] }) {
  const facets = differences.map(({ filter, share, baseline_share }) =>
    createFacet(filter, filter, `${formatShare(share)} vs ${formatShare(baseline_share)}`),
  );
  return facets.length > 0 ? [createElement("h2", "", "What is different"), ...facets] : [];
}

/**
 * @param {Result} result
 * @param {Result} added Has the templates that are new.
 * @param {string} title
 */
function createPatterns({ pattern: patterns = [] }, { pattern: newPatterns = [] }, title) {
  const newTemplates = new Set(newPatterns.map(({ template }) => template));
  const oldPatterns = patterns.filter(({ template }) => !newTemplates.has(template));
  const facets = [...newPatterns, ...oldPatterns].map(({ template, count }) => {
    const [phrase] = template.split(/<\*>| \| /).sort((left, right) => right.length - left.length);
    const facet = createFacet(phrase.trim() ? quoteValue(phrase.trim()) : "*", template, formatCount(count));
    if (newTemplates.has(template)) facet.prepend(createElement("mark", "", "new"));
    return facet;
  });
  return facets.length > 0 ? [createElement("h2", "", title), ...facets] : [];
}

/**
 * A link to the query that has only the lines or traces with `filter`.
 * @param {string} filter
 * @param {string} label
 * @param {...string} figures
 */
function createFacet(filter, label, ...figures) {
  const link = createLink("", narrowQuery(filter));
  link.className = "row";
  link.title = cleanText(label);
  link.append(
    createElement("span", "text", link.title),
    ...figures.map((figure) => createElement("span", "muted", figure)),
  );
  return link;
}

/**
 * @param {string} field
 * @param {string | null} value
 */
function formatGroupTerm(field, value) {
  if (!field.startsWith(ERROR_PREFIX)) return formatTerm(field, value);
  if (value === null) return "*";
  return `level>=error ${formatTerm(field.slice(ERROR_PREFIX.length), value)}`;
}

/**
 * @param {Result} result Has one group more than `limit` if the list is cut.
 * @param {string} title
 * @param {number} limit
 */
function createGroups({ row: rows = [], summary }, title, limit) {
  const facets = rows.slice(0, limit).map(({ group, count, partial }) =>
    createFacet(
      Object.entries(group)
        .map(([field, value]) => formatGroupTerm(field, value))
        .join(" "),
      Object.values(group)
        .map((value) => value ?? "(absent)")
        .join(" "),
      `${formatCount(count)}${partial ? "?" : ""}`,
      formatShare(count / (summary.count.total || 1)),
    ),
  );
  const note =
    rows.length > limit ? createElement("div", "muted", `Only the ${limit} largest groups are listed.`) : "";
  return facets.length > 0 ? [createElement("h2", "", title), ...facets, note] : [];
}

// What stands beside the results: the histogram, and the lists that point to a cause.

import { streamRevisions } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { cleanText, formatCount, formatShare } from "./format.js";
import { chooseStep, createHistogram } from "./histogram.js";
import { formatTerm, narrowQuery } from "./query-text.js";
import { createCoverageNote } from "./summary.js";
import { createLink, NO_SELECTION, navigate, readUrl } from "./url.js";

/** @import { Result, TimeWindow } from "./records" */
/** @import { Parameters } from "./url.js" */

const MAX_GROUP_COUNT = 20;
const ERROR_PREFIX = "first_error.";

/**
 * @param {string} command `search` or `traces`.
 * @param {Parameters & TimeWindow} query
 * @param {AbortSignal} signal
 */
export async function showCharts(command, query, signal) {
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

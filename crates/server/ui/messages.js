// The messages beside the results, with the new and the rising ones first.

import { createElement } from "./dom.js";
import { createFacet, listTemplateFilters } from "./facets.js";
import { addMilliseconds, formatCount, formatTime } from "./format.js";
import { createNotice } from "./notices.js";
import { addFilter } from "./query-text.js";
import { findRise } from "./rise.js";
import { isNearGapEnd } from "./summary.js";

/** @import { ChartQueries } from "./chart-queries.js" */
/** @import { Pattern, Result, Summary, TimeWindow } from "./records" */
/** @import { RowLinks } from "./row-links.js" */
/** @typedef {{pattern: Pattern, mark?: string, description?: string}} Message */

const MAX_MESSAGE_COUNT = 8;
/** `patterns` reads every matching event, so a broad query must not load the fleet for long. */
const LIMITS = { limit: "50", timeout: "10s" };
/** A new message is absent from this share of the window, at its start, and from the time before. */
const BASELINE_SHARE = 0.1;
const BASELINE_LOOKBACK_MILLISECONDS = 3_600_000;
/** A routine message is absent from a baseline in which its rate predicts this many events in 5% of the cases. */
const MIN_EXPECTED_COUNT = 3;
/** The parameters that only a page of traces has. */
const NO_TRACE_PARAMETERS = { by: "", value: "", share: "", sort: "", lookback: "", group: "" };

/**
 * Marks the templates that the baseline lacks. A rare one is expected to be absent by chance, so it is only `rare`.
 * @param {Result | undefined} result Of `patterns` with `new-since`.
 * @param {string} newSince
 * @param {string} until
 * @returns {Message[]}
 */
function listNewMessages(result, newSince, until) {
  const baselineLength = Date.parse(newSince) - Date.parse(result?.summary.first_seen ?? newSince);
  return (result?.pattern ?? []).map((pattern) => {
    const rate = pattern.count / (Date.parse(until) - Date.parse(newSince));
    const description = `First seen ${formatTime(pattern.first_seen)}`;
    // An empty baseline has no routine messages.
    if (baselineLength > 0 && rate * baselineLength < MIN_EXPECTED_COUNT)
      return { pattern, mark: "rare", description: `${description}, but too rare to tell whether it is new` };
    const doubt = "but logs that may have it are not covered, or start too late";
    return pattern.possibly_old
      ? { pattern, mark: "new?", description: `${description}, ${doubt}` }
      : { pattern, mark: "new", description };
  });
}

/**
 * @param {Pattern} pattern
 * @param {string} since Only the whole buckets after it are compared.
 * @param {Summary} summary That of `pattern`.
 * @returns {Message}
 */
function markRise(pattern, since, summary) {
  const { start, step_seconds, counts } = pattern.histogram;
  const firstIndex = Math.max(0, Math.ceil((Date.parse(since) - Date.parse(start)) / (1000 * step_seconds)));
  const rise = findRise(counts.slice(firstIndex), 1000 * step_seconds);
  if (!rise) return { pattern };
  const time = addMilliseconds(start, 1000 * step_seconds * (firstIndex + rise.index));
  if (isNearGapEnd(summary, time, 1000 * step_seconds)) return { pattern };
  return { pattern, mark: "rising", description: `Its rate rose at about ${formatTime(time)}` };
}

/**
 * Changed warnings and errors come first, the new before the rising. A changed message of a lower level follows the
 * other warnings and errors, since a cause is more often among those.
 * @param {Message} message
 */
function getRank({ pattern: { level }, mark }) {
  const change = { new: 0, "new?": 1, rising: 2, rare: 3 }[mark ?? ""] ?? 4;
  return change + (["warn", "error", "fatal"].includes(level ?? "") ? 0 : 5);
}

/**
 * Its rows count lines, so they open lines, also beside a pattern.
 * @param {ChartQueries} queries
 * @param {RowLinks} links
 * @param {TimeWindow} window From the time at which the logs start.
 * @param {string} [fleetStart] A later time at which those of most nodes start.
 */
export async function showMessages(queries, links, { since, until }, fleetStart) {
  const isSearch = queries.command === "search";
  const [title, query] = isSearch
    ? ["Messages", queries.query.query]
    : ["Warnings and errors in this window", "level>=warn"];
  const changes = { ...LIMITS, query };
  const newSince = addMilliseconds(since, BASELINE_SHARE * (Date.parse(until) - Date.parse(since)));
  const baselineStart = addMilliseconds(since, -BASELINE_LOOKBACK_MILLISECONDS);
  /** @type {Result | undefined} */
  let added;
  let problem = "";
  /** @type {Parameters<ChartQueries["showChart"]>[2]} */
  const loadMessages = async (listener) => {
    const loadAdded = queries
      .runQuery("patterns", { ...changes, since: baselineStart, "new-since": newSince, possible: "true" })
      .then((result) => {
        added = result;
        if (["truncated", "refused"].includes(result.summary.status)) throw new Error(result.summary.reason);
      })
      .catch((error) => {
        problem = `New messages may be unmarked: ${error.message}`;
      });
    const result = await queries.runQuery("patterns", changes, listener);
    listener.showRevision?.(result);
    await loadAdded;
    return result;
  };
  const createRow = (/** @type {Message} */ message, /** @type {boolean} */ isLast) => {
    const { template, count } = message.pattern;
    const candidates = listTemplateFilters(template).map((filter) => ({
      query: addFilter("search", query, filter),
    }));
    const getRowCount = (/** @type {Result} */ { pattern: others = [] }) =>
      others.find((other) => other.template === template)?.count;
    const findTarget = async () => {
      const candidate = await links.findCandidate("patterns", changes, candidates, count, getRowCount);
      return candidate && { ...queries.getTarget(candidate.query), ...(!isSearch && NO_TRACE_PARAMETERS) };
    };
    const facet = createFacet(template, [formatCount(count)], isLast ? findTarget() : undefined);
    const mark = createElement("mark", message.mark === "rare" ? "weak" : "", message.mark ?? "");
    if (message.mark) facet.prepend(Object.assign(mark, { title: message.description }));
    return facet;
  };
  await queries.showChart("patterns", title, loadMessages, ({ pattern: patterns = [], summary }, isLast) => {
    const newMessages = listNewMessages(added, newSince, until);
    const newTemplates = new Set(newMessages.map(({ pattern }) => pattern.template));
    const others = patterns
      .filter(({ template }) => !newTemplates.has(template))
      .map((pattern) => markRise(pattern, fleetStart ?? since, summary));
    const messages = [...newMessages, ...others].sort((left, right) => getRank(left) - getRank(right));
    const rows = messages.slice(0, MAX_MESSAGE_COUNT).map((message) => createRow(message, isLast));
    return [...rows, problem && createNotice(problem)];
  });
}

// Rows with shares, percentiles and the earlier period. `stats` has all three. For traces, further queries supply two.

import { addMilliseconds, parseDuration } from "./format.js";
import { addFilter } from "./query-text.js";
import { hasLoss, listLogStarts } from "./summary.js";

/** @import { ChartQueries, Listener } from "./chart-queries.js" */
/** @import { Result, Row, TimeWindow } from "./records" */
/** @import { Parameters } from "./url.js" */

/**
 * @param {Row} row
 * @param {number} [shift] Milliseconds that are added to the row's time.
 */
function getRowKey({ time, group }, shift = 0) {
  return JSON.stringify([time && Date.parse(time) + shift, group]);
}

/**
 * A row that a cut result lacks is unknown rather than 0, so such a result cannot be joined with another.
 * @param {Result} result
 * @param {string} figure What the result is for.
 * @param {number} [shift] See `getRowKey`.
 */
function indexRows({ row: rows = [], summary }, figure, shift) {
  if (["truncated", "refused"].includes(summary.status)) {
    throw new Error(`The query for ${figure} was ${summary.status}: ${summary.reason}`);
  }
  return new Map(rows.map((row) => [getRowKey(row, shift), row]));
}

/**
 * Without `by`, `step` and `value`, `traces` has no rows, so its count becomes one.
 * @param {ChartQueries} queries
 * @param {Parameters} changes
 * @param {Listener} listener
 * @returns {Promise<Result>}
 */
async function countTraces(queries, changes, listener) {
  if (changes.by || changes.step || changes.value) return queries.runQuery("traces", changes, listener);
  const { summary } = await queries.runQuery("traces", { ...changes, limit: "0" }, listener);
  return {
    summary,
    row: [{ type: "row", group: {}, count: summary.count.total, partial: hasLoss(summary) }],
  };
}

/**
 * A share of traces is the complement of those that lack its filter, since a negated step moves no trace to another row.
 * @param {ChartQueries} queries
 * @param {Parameters} changes
 * @param {Listener} listener
 * @returns {Promise<Result>}
 */
async function loadTraceRows(queries, { share, ...changes }, listener) {
  const result = await countTraces(queries, changes, listener);
  if (!share) return result;
  if (queries.query.certain) throw new Error("A share of traces needs --certain to be off.");
  const query = addFilter("traces", queries.query.query, share, true);
  const { showProgress } = listener;
  const rest = await countTraces(queries, { ...changes, query, top: "", value: "" }, { showProgress });
  const restRows = indexRows(rest, "the share");
  const addShare = (/** @type {Row} */ row) => {
    const other = restRows.get(getRowKey(row));
    const count = Math.max(0, row.count - (other?.count ?? 0));
    const partial = row.partial || (other?.partial ?? rest.summary.status !== "complete");
    return { ...row, partial, share: { count, fraction: row.count > 0 ? count / row.count : null } };
  };
  return { ...result, row: result.row?.map(addShare), otherSummaries: [rest.summary] };
}

/**
 * @param {ChartQueries} queries
 * @param {Result} result
 * @param {Parameters} changes
 * @param {TimeWindow} axis
 * @param {Listener} listener
 * @returns {Promise<Result>}
 */
async function addEarlierTraces(queries, result, { offset, ...changes }, axis, listener) {
  const shift = parseDuration(offset);
  if (!(shift > 0) || (changes.step && shift % parseDuration(changes.step) !== 0)) {
    const notice =
      shift > 0
        ? "The earlier period is not drawn: for traces, --offset must be a multiple of a bar's width. Choose a shorter window."
        : "--offset takes a duration, such as 1h or 1d.";
    return { ...result, summary: { ...result.summary, notices: [...result.summary.notices, notice] } };
  }
  const [since, until] = [axis.since, axis.until].map((time) => addMilliseconds(time, -shift));
  const earlier = await loadTraceRows(queries, { ...changes, since, until, top: "" }, listener);
  const earlierRows = indexRows(earlier, "the earlier period", shift);
  const logStart = Date.parse(listLogStarts(earlier.summary).at(-1) ?? "");
  const addPrevious = (/** @type {Row} */ row) => {
    const previous = earlierRows.get(getRowKey(row));
    const partial =
      Date.parse(row.time ?? axis.since) - shift < logStart ||
      (previous?.partial ?? earlier.summary.status !== "complete");
    return { ...row, previous: { count: 0, ...previous, partial } };
  };
  const otherSummaries = [result.otherSummaries ?? [], earlier.summary, earlier.otherSummaries ?? []].flat();
  const rows = result.row ?? [];
  // With `top`, a group that the rows lack may only have been cut.
  const hasAllGroups = changes.by && !changes.step && !(rows.length >= Number(changes.top));
  const keys = new Set(rows.map((row) => getRowKey(row)));
  const endedGroups = (hasAllGroups ? [...earlierRows] : [])
    .filter(([key]) => !keys.has(key))
    .map(([, { type, group }]) => ({ type, group, count: 0, partial: hasLoss(result.summary) }));
  return { ...result, row: [...rows, ...endedGroups].map(addPrevious), otherSummaries };
}

/**
 * The rows of the page's query. With `offset`, they are first shown without the earlier period, which has no revisions.
 * @param {ChartQueries} queries
 * @param {Parameters} changes The parameters of `stats`.
 * @param {TimeWindow} axis The query's window with absolute bounds.
 * @param {Listener} listener
 */
export async function loadRows(queries, changes, axis, listener) {
  const { offset, ...current } = changes;
  const isSearch = queries.command === "search";
  const result = await (isSearch
    ? queries.runQuery("stats", current, listener)
    : loadTraceRows(queries, current, listener));
  if (!offset) return result;
  listener.showRevision?.(result);
  const { showProgress } = listener;
  if (!isSearch) return addEarlierTraces(queries, result, changes, axis, { showProgress });
  /** @type {Parameters} */
  const parameters = { ...changes, since: axis.since };
  if (queries.absentNodes.size > 0) parameters["stall-timeout"] = "";
  return queries.runQuery("stats", parameters, { showProgress });
}

// Finds, by counting, the query that lists exactly what a row or a bar has counted.

import { getElement } from "./dom.js";
import { formatQuantity } from "./format.js";
import { addFilter } from "./query-text.js";
import { createCoverageNote } from "./summary.js";
import { createLink, NO_SELECTION, navigate, readUrl } from "./url.js";

/** @import { ChartQueries } from "./chart-queries.js" */
/** @import { Result, TimeWindow } from "./records" */
/** @import { Parameters } from "./url.js" */
/** @typedef {{query: string, totals?: [string, number][]}} Candidate A row's query, if the other queries have these totals. */

/** How long the links of all rows may take to check. */
const LINK_TIMEOUT_MILLISECONDS = 30_000;
const DEFAULT_LOOKBACK_MILLISECONDS = 60_000;
const DEFAULT_MARGIN_MILLISECONDS = 3_600_000;

/**
 * @param {string | undefined} lookback
 * @param {number} milliseconds
 */
function extendLookback(lookback, milliseconds) {
  const previous = Number(/^(\d+)ms$/.exec(lookback ?? "")?.[1] ?? DEFAULT_LOOKBACK_MILLISECONDS);
  return `${previous + milliseconds}ms`;
}

export class RowLinks {
  #queries;
  /** @type {AbortSignal | undefined} */
  #linkSignal;
  /** Links are checked one at a time. @type {Promise<unknown>} */
  #lastLinkCheck = Promise.resolve();

  /** @param {ChartQueries} queries */
  constructor(queries) {
    this.#queries = queries;
  }

  /**
   * A bar counts the traces whose last match is in it, but its window also has those that match again later. No query
   * leaves those out, so such a bar offers its window as another result, with that one's count.
   * A later start also needs a longer lookback if it cuts off the earlier steps of a match.
   * @param {TimeWindow} axis
   * @param {TimeWindow} window
   * @param {number} barCount
   * @param {boolean} isOneBar
   */
  async openWindow(axis, window, barCount, isOneBar) {
    /** @type {Parameters} */
    const target = { ...readUrl(), ...NO_SELECTION, ...window };
    if (this.#queries.command === "search") return navigate(target);
    const countTraces = () =>
      this.#queries.runQuery("traces", { ...window, lookback: target.lookback, limit: "0" });
    let { summary } = await countTraces();
    if (summary.count.total < barCount) {
      target.lookback = extendLookback(target.lookback, Date.parse(window.since) - Date.parse(axis.since));
      ({ summary } = await countTraces());
    }
    const { total } = summary.count;
    if (total === barCount || (total > barCount && !isOneBar)) return navigate(target);
    getElement("link-note").replaceChildren(
      `This ${isOneBar ? "bar" : "range"} counts the ${formatQuantity(barCount, "trace")} whose last match is in it, and no query lists only those. `,
      createLink(`Open the ${formatQuantity(summary.count.total, "trace")} of a search in its time`, target),
      createCoverageNote(summary, this.#queries.summary.notices),
    );
  }

  /**
   * Whether `query` has `count` results.
   * @param {string} query
   * @param {number} count
   */
  async hasCount(query, count) {
    const { summary } = await this.#queries.runQuery(this.#queries.command, { query, limit: "0" });
    return summary.count.total === count;
  }

  /**
   * @template Target
   * @param {() => Promise<Target>} checkLink
   */
  enqueueCheck(checkLink) {
    const target = this.#lastLinkCheck.then(checkLink);
    this.#lastLinkCheck = target;
    return target;
  }

  /**
   * Runs a query that checks a link. Returns `undefined` after an error, a timeout or a truncation.
   * @param {string} command
   * @param {Parameters} changes
   */
  async #runLinkQuery(command, changes) {
    this.#linkSignal ??= AbortSignal.any([
      this.#queries.signal,
      AbortSignal.timeout(LINK_TIMEOUT_MILLISECONDS),
    ]);
    const result = await this.#queries
      .runQuery(command, changes, {}, this.#linkSignal)
      .catch(() => undefined);
    return result && !["truncated", "refused"].includes(result.summary.status) ? result : undefined;
  }

  /**
   * The page of the matching traces that have an event with `filter`. `compare` and a negated step see the margin, but
   * an added step sees only the lookback, so that may have to be longer. The page must then gain no other trace.
   * @param {string} filter
   */
  async findDifferenceTarget(filter) {
    const countTraces = async (/** @type {Parameters} */ changes) =>
      (await this.#runLinkQuery("traces", { ...changes, limit: "0" }))?.summary.count.total ?? Number.NaN;
    const pattern = this.#queries.query.query;
    const { total } = this.#queries.summary.count;
    const query = addFilter("traces", pattern, filter);
    const expectedCount = total - (await countTraces({ query: addFilter("traces", pattern, filter, true) }));
    if ((await countTraces({ query })) >= expectedCount) return this.#queries.getTarget(query);
    const lookback = extendLookback(this.#queries.query.lookback, DEFAULT_MARGIN_MILLISECONDS);
    const isExact =
      (await countTraces({ query, lookback })) === expectedCount &&
      (await countTraces({ query: `(${pattern}) or (${query})`, lookback })) === total;
    return isExact ? { ...this.#queries.getTarget(query), lookback } : undefined;
  }

  /**
   * The first of `candidates` whose results are those of a row: the request that gave the row gives it again
   * for that query, with the same count, and nothing else. An error or a timeout leaves the row without a link.
   * @template {Candidate} Query
   * @param {string} command
   * @param {Parameters} changes
   * @param {Query[]} candidates
   * @param {number} count
   * @param {(result: Result) => number | undefined} getRowCount
   */
  findCandidate(command, changes, candidates, count, getRowCount) {
    const runIfTotalIs = async (/** @type {Parameters} */ parameters, /** @type {number} */ total) => {
      const result = await this.#runLinkQuery(command, parameters);
      return result?.summary.count.total === total ? result : undefined;
    };
    const isExact = async (/** @type {Candidate} */ { query, totals = [] }) => {
      const result = await runIfTotalIs({ ...changes, query }, count);
      if (!result || getRowCount(result) !== count) return false;
      for (const [other, total] of totals) {
        if (!(await runIfTotalIs({ query: other, limit: "0" }, total))) return false;
      }
      return true;
    };
    return this.enqueueCheck(async () => {
      for (const candidate of candidates) if (await isExact(candidate)) return candidate;
      return undefined;
    });
  }
}

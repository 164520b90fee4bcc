// What stands beside the results: the histogram, and the lists that point to a cause.

import { streamRevisions } from "./api.js";
import { createElement, getElement, showError } from "./dom.js";
import { createFacet, ERROR_PREFIX, listGroupFilters, listTemplateFilters } from "./facets.js";
import { addMilliseconds, formatCount, formatQuantity, formatShare } from "./format.js";
import { chooseStep, createHistogram } from "./histogram.js";
import { addFilter } from "./query-text.js";
import { createCoverageNote } from "./summary.js";
import { createLink, NO_SELECTION, navigate, readUrl } from "./url.js";

/** @import { Result, Summary, TimeWindow } from "./records" */
/** @import { Parameters } from "./url.js" */
/** @typedef {{query: string, totals?: [string, number][]}} Candidate A row's query, if the other queries have these totals. */

const MAX_GROUP_COUNT = 20;
const MAX_CAUSE_COUNT = 6;
/** `patterns` reads every matching event, so a broad query must not load the fleet for long. */
const CAUSE_LIMITS = { limit: String(MAX_CAUSE_COUNT), timeout: "10s" };
/** How long the links of all rows may take to check. */
const LINK_TIMEOUT_MILLISECONDS = 30_000;
/** A message is new if it is absent from this share of the window, at its start. */
const BASELINE_SHARE = 0.1;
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

/** The charts of one revision of the page's result. */
export class Charts {
  #command;
  #query;
  #summary;
  #signal;
  /** @type {AbortSignal | undefined} */
  #linkSignal;
  /** Links are checked one at a time. @type {Promise<unknown>} */
  #lastLinkCheck = Promise.resolve();

  /**
   * @param {string} command `search` or `traces`.
   * @param {Parameters} query
   * @param {Summary} summary
   * @param {AbortSignal} signal
   */
  constructor(command, query, summary, signal) {
    this.#command = command;
    this.#query = query;
    this.#summary = summary;
    this.#signal = signal;
  }

  /** @param {TimeWindow} axis The query's window with absolute bounds. */
  async show(axis) {
    const countCommand = this.#command === "search" ? "stats" : "traces";
    const step = chooseStep(axis);
    /** @type {(window: TimeWindow, count: number, isOneBar: boolean) => void} */
    const zoom = (window, count, isOneBar) =>
      this.#openWindow(axis, window, count, isOneBar).catch(showError);
    const { by } = readUrl();
    await Promise.all([
      this.#showChart("histogram", "", countCommand, { since: axis.since, step: `${step}ms` }, (result) =>
        createHistogram(result, axis, step, zoom),
      ),
      by && this.#showGroups("groups", `By ${by}`, countCommand, by, MAX_GROUP_COUNT),
    ]);
    if (this.#summary.count.total === 0) return;
    await Promise.all([
      this.#command === "traces" &&
        this.#showGroups(
          "origins",
          "Where errors begin",
          "traces",
          `${ERROR_PREFIX}service`,
          MAX_CAUSE_COUNT,
        ),
      this.#showChart("differences", "What is different", "compare", CAUSE_LIMITS, (result, isLast) =>
        this.#createDifferences(result, isLast),
      ),
      this.#showPatterns(axis),
    ]);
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
  async #openWindow(axis, window, barCount, isOneBar) {
    /** @type {Parameters} */
    const target = { ...readUrl(), ...NO_SELECTION, ...window };
    if (this.#command === "search") return navigate(target);
    const countTraces = () =>
      this.#runQuery("traces", { ...window, lookback: target.lookback, limit: "0" }, this.#signal);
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
      createCoverageNote(summary, this.#summary.notices),
    );
  }

  /**
   * The first revision of a query that waits for no node that the page's result has. The page asks for new charts when
   * its result gains a node, so they need not hold the browser's few connections until then.
   * @param {string} command
   * @param {Parameters} changes To the page's query.
   * @param {AbortSignal} signal
   * @param {(result: Result) => void} [showRevision]
   */
  async #runQuery(command, changes, signal, showRevision) {
    const { nodes } = this.#summary.coverage;
    const absent = new Set(nodes.flatMap(({ node, status }) => (/pending|missing/.test(status) ? node : [])));
    const parameters = { ...this.#query, ...changes, revisions: "true" };
    for await (const result of streamRevisions(command, parameters, signal)) {
      const { final, coverage } = result.summary;
      const pending = coverage.nodes.filter(({ status }) => status === "pending");
      if (final || (pending.length > 0 && pending.every(({ node }) => absent.has(node)))) return result;
      showRevision?.(result);
    }
    throw new Error("The result ended before its summary.");
  }

  /**
   * Fills the element `id` with each revision of a query, or with its error.
   * @param {string} id
   * @param {string} title
   * @param {string} command
   * @param {Parameters} changes
   * @param {(result: Result, isLast: boolean) => (Node | string)[]} createContent
   */
  async #showChart(id, title, command, changes, createContent) {
    const showContent = (/** @type {(Node | string)[]} */ ...children) => {
      const heading = title && children.some(Boolean) ? createElement("h2", "", title) : "";
      if (!this.#signal.aborted) getElement(id).replaceChildren(heading, ...children);
    };
    const showRevision = (/** @type {Result} */ result, isLast = false) =>
      showContent(
        ...createContent(result, isLast),
        createCoverageNote(result.summary, this.#summary.notices),
      );
    try {
      showRevision(await this.#runQuery(command, changes, this.#signal, showRevision), true);
    } catch (error) {
      showContent(createElement("div", "notice", /** @type {Error} */ (error).message));
    }
  }

  /**
   * The page for `query` in the window that the charts count.
   * @param {string} query
   */
  #getTarget(query) {
    const { since, until } = this.#query;
    return { ...readUrl(), ...NO_SELECTION, command: "", since, until, query };
  }

  /**
   * Runs a query that checks a link. Returns `undefined` after an error, a timeout or a truncation.
   * @param {string} command
   * @param {Parameters} changes
   */
  async #runLinkQuery(command, changes) {
    this.#linkSignal ??= AbortSignal.any([this.#signal, AbortSignal.timeout(LINK_TIMEOUT_MILLISECONDS)]);
    const result = await this.#runQuery(command, changes, this.#linkSignal).catch(() => undefined);
    return result && !["truncated", "refused"].includes(result.summary.status) ? result : undefined;
  }

  /**
   * The page of the matching traces that have an event with `filter`. `compare` and a negated step see the margin, but
   * an added step sees only the lookback, so that may have to be longer. The page must then gain no other trace.
   * @param {string} filter
   */
  async #findDifferenceTarget(filter) {
    const countTraces = async (/** @type {Parameters} */ changes) =>
      (await this.#runLinkQuery("traces", { ...changes, limit: "0" }))?.summary.count.total ?? Number.NaN;
    const pattern = this.#query.query;
    const { total } = this.#summary.count;
    const query = addFilter("traces", pattern, filter);
    const expectedCount = total - (await countTraces({ query: addFilter("traces", pattern, filter, true) }));
    if ((await countTraces({ query })) >= expectedCount) return this.#getTarget(query);
    const lookback = extendLookback(this.#query.lookback, DEFAULT_MARGIN_MILLISECONDS);
    const isExact =
      (await countTraces({ query, lookback })) === expectedCount &&
      (await countTraces({ query: `(${pattern}) or (${query})`, lookback })) === total;
    return isExact ? { ...this.#getTarget(query), lookback } : undefined;
  }

  /**
   * The page of the first of `candidates` whose results are those of a row: the request that gave the row gives it again
   * for that query, with the same count, and nothing else. An error or a timeout leaves the row without a link.
   * @param {string} command
   * @param {Parameters} changes
   * @param {Candidate[]} candidates
   * @param {number} count
   * @param {(result: Result) => number | undefined} getRowCount
   */
  #findTarget(command, changes, candidates, count, getRowCount) {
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
    const target = this.#lastLinkCheck.then(async () => {
      for (const candidate of candidates)
        if (await isExact(candidate)) return this.#getTarget(candidate.query);
      return undefined;
    });
    this.#lastLinkCheck = target;
    return target;
  }

  /**
   * @param {string} id
   * @param {string} title
   * @param {string} command
   * @param {string} by
   * @param {number} limit
   */
  #showGroups(id, title, command, by, limit) {
    const pattern = command === "traces" ? this.#query.query : undefined;
    const changes = { by, top: String(limit + 1) };
    return this.#showChart(id, title, command, changes, ({ row: rows = [], summary }, isLast) => {
      const facets = rows.slice(0, limit).map(({ group, count, partial }) => {
        const { total } = summary.count;
        const candidates = listGroupFilters(group, pattern).map(({ filter, isExcluded }) => {
          const query = addFilter(this.#command, this.#query.query, filter, isExcluded);
          if (!pattern || isExcluded) return { query };
          // A further step moves match times and groups. So no other trace may have its event, and it may add no trace.
          return /** @type {Candidate} */ ({
            query,
            totals: [
              [addFilter("traces", pattern, filter, true), total - count],
              [`(${pattern}) or (${query})`, total],
            ],
          });
        });
        const getRowCount = (/** @type {Result} */ { row: others = [] }) =>
          others.find((other) => JSON.stringify(other.group) === JSON.stringify(group))?.count;
        const values = Object.values(group).map((value) => value ?? "(absent)");
        return createFacet(
          values.join(" "),
          [`${formatCount(count)}${partial ? "?" : ""}`, formatShare(count / (total || 1))],
          isLast ? this.#findTarget(command, changes, candidates, count, getRowCount) : undefined,
        );
      });
      const note = createElement("div", "muted", `Only the ${limit} largest groups are listed.`);
      return rows.length > limit ? [...facets, note] : facets;
    });
  }

  /**
   * @param {Result} result
   * @param {boolean} isLast
   */
  #createDifferences({ difference: differences = [] }, isLast) {
    const findTarget = (/** @type {string} */ filter) => {
      if (this.#command === "search") return this.#getTarget(addFilter("search", this.#query.query, filter));
      if (!isLast) return undefined;
      const target = this.#lastLinkCheck.then(() => this.#findDifferenceTarget(filter));
      this.#lastLinkCheck = target;
      return target;
    };
    return differences.map(({ filter, share, baseline_share }) =>
      createFacet(filter, [`${formatShare(share)} vs ${formatShare(baseline_share)}`], findTarget(filter)),
    );
  }

  /**
   * Its rows count lines, so they open lines, also beside a pattern.
   * @param {TimeWindow} axis
   */
  async #showPatterns({ since, until }) {
    const [title, query] =
      this.#command === "search"
        ? ["Messages", this.#query.query]
        : ["Warnings and errors in this window", "level>=warn"];
    const changes = { ...CAUSE_LIMITS, query };
    const baseline = Math.floor(BASELINE_SHARE * (Date.parse(until) - Date.parse(since)));
    const newSince = { ...changes, "new-since": addMilliseconds(since, baseline) };
    // The second request reports what is wrong with both.
    const added =
      baseline > 0
        ? await this.#runQuery("patterns", newSince, this.#signal).catch(() => undefined)
        : undefined;
    const newPatterns = added?.pattern ?? [];
    const newTemplates = new Set(newPatterns.map(({ template }) => template));
    await this.#showChart("patterns", title, "patterns", changes, ({ pattern: patterns = [] }, isLast) =>
      [...newPatterns, ...patterns.filter(({ template }) => !newTemplates.has(template))].map(
        ({ template, count }) => {
          const candidates = listTemplateFilters(template).map((filter) => ({
            query: addFilter("search", query, filter),
          }));
          const getRowCount = (/** @type {Result} */ { pattern: others = [] }) =>
            others.find((other) => other.template === template)?.count;
          const target = isLast
            ? this.#findTarget("patterns", changes, candidates, count, getRowCount)
            : undefined;
          const facet = createFacet(template, [formatCount(count)], target);
          if (newTemplates.has(template)) facet.prepend(createElement("mark", "", "new"));
          return facet;
        },
      ),
    );
  }
}

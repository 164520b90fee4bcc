// Runs the page's query, and completes its result in place with each revision.

import { streamRevisions } from "./api.js";
import { ChartQueries } from "./chart-queries.js";
import { showCharts } from "./charts.js";
import { createButton, getElement, showError } from "./dom.js";
import { exportResult, exportTable } from "./export.js";
import { findLogRange } from "./fleet.js";
import { followLines } from "./follow.js";
import { getOrder } from "./form.js";
import { addMilliseconds, formatTime } from "./format.js";
import { LineView } from "./line-view.js";
import { createNotice } from "./notices.js";
import { listStepFilters } from "./pattern-text.js";
import { createHighlighter, detectCommand, findPossibleId, quoteValue } from "./query-text.js";
import {
  createCoverage,
  createSummary,
  describeWait,
  finishSummary,
  listLogStarts,
  listNodes,
} from "./summary.js";
import { TraceView } from "./trace-view.js";
import {
  createLink,
  createPermalink,
  getLookupTarget,
  NO_SELECTION,
  navigate,
  pickOptions,
  readUrl,
  updateUrl,
} from "./url.js";

/** @import { Progress, Result, Summary, TimeWindow } from "./records" */
/** @import { Parameters } from "./url.js" */

const PAGE_SIZE = 100;
/** A line whose time is later than this after the snapshots is dated ahead. */
const MIN_CLOCK_LEAD_MILLISECONDS = 1000;
/** An end that is further ahead than this would not keep a result from growing. */
const MAX_CLOCK_LEAD_MILLISECONDS = 60_000;
/** An agent's notice of the matches that a window with a start and without an end leaves out. */
const FAR_FUTURE_NOTICE = /dated over a day ahead/;
const LAST_TIME = "9999-01-01T00:00:00Z";

/** One query's part of the page. `signal` ends it. */
export class ResultPage {
  #command;
  /** @type {Parameters} */
  #query;
  /** The parameters that order the list, and no chart. @type {Parameters} */
  #order;
  #view;
  #signal;
  #running = new AbortController();
  /** The count and coverage that the charts were asked for with. */
  #chartedState = "";
  #charts = new AbortController();
  /** The time of the oldest event, if the window has no lower bound and every node has told it. @type {string | undefined} */
  #logStart;
  /**
   * The `until` of all queries of a search that has none, so that they agree while the logs grow. It is `now` until the
   * server has resolved that, and empty if an end would leave out events that are dated ahead.
   */
  #end;
  /** The time just after the newest event, if that has left the window without an end. */
  #openEnd = "";
  /** What the end leaves out, or why it has not passed. @type {string[]} */
  #endNotices = [];
  /** The revision that is on the screen. @type {Result | undefined} */
  #shownResult;
  /** The nodes that the charts may lack, since the result did when they were asked for. @type {string[]} */
  #unchartedNodes = [];
  /** The query has been repeated for a node that had returned when the charts were asked for. */
  #isRepeated = false;

  /**
   * @param {Parameters} parameters
   * @param {AbortSignal} signal
   */
  constructor(parameters, signal) {
    const { command, query, since, until, limit, reverse, sort } = parameters;
    const detected = command ? { command, query } : detectCommand(query);
    this.#command = detected.command;
    this.#query = { ...pickOptions(parameters), query: detected.query, since, until, limit };
    if (this.#command === "search")
      Object.assign(this.#query, { key: "", link: "", "no-link": "", group: "" });
    const isByDuration = this.#command === "traces" && sort === "duration";
    this.#order = this.#command === "trace" ? {} : { reverse, sort: isByDuration ? sort : "" };
    this.#end = until || this.#command === "trace" || Date.parse(since) > Date.now() ? "" : "now";
    this.#signal = signal;
    const highlighter = createHighlighter(query);
    this.#view =
      this.#command === "search"
        ? new LineView(highlighter, signal)
        : new TraceView(this.#command === "trace", highlighter, signal);
    getElement("main").className = this.#command;
    const hasMetrics = Boolean(parameters.share || parameters.value) && !parameters.follow;
    getElement("metrics").classList.toggle("expected", hasMetrics);
    getElement("metrics").classList.toggle("paired", Boolean(parameters.share && parameters.value));
  }

  /** @returns {Promise<void>} */
  async run() {
    this.#running.abort();
    this.#running = new AbortController();
    const signal = AbortSignal.any([this.#signal, this.#running.signal]);
    const parameters = {
      ...this.#query,
      ...this.#order,
      ...(this.#end && { until: this.#end }),
      revisions: "true",
    };
    const isEndNew = this.#end === "now";
    const startTime = performance.now();
    getElement("progress").textContent = "Searching";
    getElement("actions").replaceChildren(createButton("Cancel", () => this.#cancel()));
    try {
      for await (const result of streamRevisions(this.#command, parameters, signal, showProgress)) {
        const { summary } = result;
        if (isEndNew) this.#end = summary.query.until ?? "";
        const isLast = isEndNew && summary.final && summary.status !== "refused";
        const laterEnd = isLast ? await this.#findLaterEnd(summary, startTime, signal) : undefined;
        if (laterEnd !== undefined) {
          this.#end = laterEnd;
          this.#chartedState = "";
          return await this.run();
        }
        await this.#showRevision(result);
      }
    } catch (error) {
      if (signal.aborted) return;
      this.#finishEarly("", "the query failed");
      throw error;
    }
  }

  /** Only a search without an end can be followed. */
  follow() {
    if (!(this.#view instanceof LineView) || this.#query.until) return this.run();
    this.#view.openLinkedLine().catch(showError);
    return followLines(this.#view.list, this.#query, this.#signal);
  }

  /**
   * An end that includes the events that the query may depend on and that are dated after the server's clock.
   * `undefined` if there are none.
   * @param {Summary} pageSummary
   * @param {number} startTime When the page asked for its end, by `performance.now`.
   * @param {AbortSignal} signal
   */
  async #findLaterEnd(pageSummary, startTime, signal) {
    const filters = this.#command === "search" ? [] : listStepFilters(this.#query.query);
    const query = filters.map((filter) => `(${filter.trim() || "*"})`).join(" or ") || this.#query.query;
    const { nodes, extract } = this.#query;
    const parameters = { query, nodes, extract, since: this.#end, limit: "1" };
    const queries = new ChartQueries("search", parameters, pageSummary, signal);
    let { line: [newest] = [], summary } = await queries.runQuery("search", {});
    const snapshotTime = Date.parse(summary.coverage.until);
    const serverLag = snapshotTime - Date.parse(this.#end) - (performance.now() - startTime);
    this.#endNotices = summary.notices.filter((notice) => FAR_FUTURE_NOTICE.test(notice));
    if (this.#endNotices.length > 0 && !pageSummary.query.since) {
      this.#endNotices = [];
      newest = (await queries.runQuery("search", { until: LAST_TIME })).line?.[0] ?? newest;
    }
    if (!newest) return undefined;
    const lead = Date.parse(newest.time) - snapshotTime;
    if (lead <= MIN_CLOCK_LEAD_MILLISECONDS)
      return serverLag > MIN_CLOCK_LEAD_MILLISECONDS ? summary.coverage.until : undefined;
    const end = addMilliseconds(newest.time, 1);
    const isOpen = lead > MAX_CLOCK_LEAD_MILLISECONDS;
    if (isOpen) this.#openEnd = end;
    this.#endNotices.push(
      `An event is dated ahead, at ${formatTime(end)} UTC, so the window ${isOpen ? "has no end" : "ends then"}: the charts, More, Export and the permalink also have what is written ${isOpen ? "later" : "until then"}.`,
    );
    return isOpen ? "" : end;
  }

  #cancel() {
    this.#running.abort();
    this.#finishEarly("Cancelled", "cancelled");
  }

  /**
   * Shows the last revision as the final one.
   * @param {string} progress
   * @param {string} reason Why the pending nodes are missing.
   */
  #finishEarly(progress, reason) {
    getElement("progress").textContent = progress;
    getElement("actions").replaceChildren();
    if (!this.#shownResult) return;
    const { summary } = this.#shownResult;
    if (!summary.final) {
      this.#charts.abort();
      this.#chartedState = "";
      for (const element of getElement("result").querySelectorAll(".waiting")) element.remove();
      this.#showCoverage(finishSummary(summary, reason));
    }
    this.#showActions(summary, fixWindow(this.#shownResult));
  }

  /** @param {Result} result */
  async #showRevision(result) {
    const { summary } = result;
    this.#shownResult = summary.status === "refused" ? undefined : result;
    this.#showCoverage(summary);
    getElement("summary").replaceChildren(...createSummary(summary, this.#getNoun(), getOrder(this.#order)));
    const endNotices = this.#endNotices.filter((notice) => !summary.notices.includes(notice));
    getElement("summary").append(...endNotices.map(createNotice));
    if (summary.final) getElement("progress").replaceChildren();
    await this.#view.showRevision(result);
    this.#signal.throwIfAborted();
    if (summary.status === "refused") return getElement("actions").replaceChildren();
    const window = fixWindow(result);
    if (this.#command !== "trace") this.#updateCharts(summary, window).catch(showError);
    getElement("summary")
      .querySelector(".muted")
      ?.after(createPermalink(() => (this.#command === "trace" ? {} : this.#getQueryWindow(window))));
    if (!summary.final) return;
    this.#showActions(summary, window);
    if (summary.count.total === 0) await this.#suggestQuery(summary);
  }

  /**
   * @param {Summary} summary
   * @param {TimeWindow} window The result of `fixWindow`.
   */
  #showActions(summary, window) {
    // A node that is not covered may have matches after the newest that is known.
    // An end would also limit the timelines and absences of a pattern.
    const hasNewest = this.#listsNewestLines() && summary.status === "complete" && summary.returned > 0;
    const until = hasNewest ? window.until : (summary.query.until ?? "");
    getElement("actions").replaceChildren(...this.#createActions(summary, { since: window.since, until }));
  }

  /** @param {TimeWindow} window The result of `fixWindow`. */
  #getQueryWindow(window) {
    // An end would take the events that are dated ahead out of their traces.
    const isOpen = !this.#listsNewestLines() && !this.#end && !this.#query.until;
    return isOpen ? { ...window, until: "" } : window;
  }

  #listsNewestLines() {
    return this.#command === "search" && !this.#order.reverse;
  }

  #getNoun() {
    return this.#command === "search" ? "line" : "trace";
  }

  /** @param {Summary} summary */
  #showCoverage(summary) {
    const details = createCoverage(summary, this.#logStart);
    details.open = getElement("coverage").querySelector("details")?.open ?? false;
    getElement("coverage").replaceChildren(details);
  }

  /**
   * Asks for the charts with the first revision, and again with each that has lost a node, or is final and has another
   * count or coverage.
   * @param {Summary} summary
   * @param {TimeWindow} window
   */
  async #updateCharts(summary, window) {
    const { final, status, count, coverage, first_seen } = summary;
    const state = JSON.stringify([status, count.total, coverage.nodes.map((node) => node.status)]);
    const absentNodes = listNodes(summary, "pending", "missing");
    const hasLostNode = !new Set(absentNodes).isSubsetOf(new Set(this.#unchartedNodes));
    if (this.#chartedState === state || (this.#chartedState && !final && !hasLostNode)) return;
    this.#chartedState = state;
    this.#unchartedNodes = absentNodes;
    this.#charts.abort();
    this.#charts = new AbortController();
    const signal = AbortSignal.any([this.#signal, this.#charts.signal]);
    let { since } = window;
    if (since === "all") {
      const range = await findLogRange(summary, signal, status === "complete");
      signal.throwIfAborted();
      // The status lags behind the lines that are not indexed yet.
      [since] = [range?.since, first_seen, listLogStarts(summary)].flatMap((time) => time ?? []).sort();
      if (!(since < window.until)) since = coverage.since;
      else if (final && range?.isComplete) {
        this.#logStart = since;
        this.#showCoverage(summary);
      }
    }
    const query = { ...this.#query, ...this.#getQueryWindow(window), limit: "" };
    const queries = new ChartQueries(this.#command, query, summary, signal);
    const includeNodes = () => {
      if (!final || this.#isRepeated || signal.aborted) return;
      this.#isRepeated = true;
      this.run().catch(showError);
    };
    const [, until] = [this.#openEnd, window.until].sort();
    await showCharts(queries, { since, until }, includeNodes);
  }

  /**
   * @param {Summary} summary
   * @param {TimeWindow} window
   */
  #createActions({ count, returned }, window) {
    const showMore = () => {
      const limit = String(returned + Math.max(PAGE_SIZE, returned));
      updateUrl({ limit });
      this.#query = { ...this.#query, ...window, limit };
      return this.run();
    };
    const query = { ...this.#query, ...this.#order, ...window };
    const createExportButton = (/** @type {string} */ text, /** @type {() => Promise<void>} */ saveResult) =>
      createButton(text, async (button) => {
        button.disabled = true;
        await saveResult();
        button.disabled = false;
      });
    const createChangeButton = (
      /** @type {string} */ text,
      /** @type {Parameters} */ changes,
      className = "",
    ) => createButton(text, () => navigate({ ...readUrl(), ...NO_SELECTION, ...changes }), className);
    const { since, until, value } = readUrl();
    const hasCharts = this.#command !== "trace";
    const buttons = [
      hasCharts &&
        (since !== "all" || until) &&
        createChangeButton("Whole retention", { since: "all", until: "" }, "live"),
      this.#command === "traces" &&
        !value &&
        count.total > 0 &&
        createChangeButton("Durations", { value: "duration" }),
      returned < count.total && createButton("More", showMore),
      count.total > 0 &&
        createExportButton("Export", () => exportResult(this.#command, query, this.#getNoun())),
      count.total > 0 &&
        createExportButton("CSV", () => exportTable(this.#command, { ...query, limit: "all" })),
      this.#command === "search" &&
        createChangeButton("Follow", { until: "", reverse: "", follow: "true" }, "live"),
    ];
    return buttons.map((button) => button || "");
  }

  /** Opens the timeline if the filter, which has no lines, is the ID of a trace. Returns whether it is. */
  async #openPastedId() {
    const { id } = findPossibleId(this.#query.query);
    if (!id) return false;
    const target = getLookupTarget(id, readUrl());
    const parameters = { ...pickOptions(target), query: id, revisions: "true" };
    getElement("progress").textContent = "Looking it up as an ID";
    try {
      for await (const { trace } of streamRevisions("trace", parameters, this.#signal)) {
        if (!trace) continue;
        const note = `No line in the window matched ${this.#query.query}, so it was looked up as an ID in the whole retention.`;
        navigate(target, "replaceState", note);
        return true;
      }
    } catch (error) {
      this.#signal.throwIfAborted();
      getElement("link-note").append(
        createNotice(`The lookup as an ID failed: ${/** @type {Error} */ (error).message}`),
      );
    }
    getElement("progress").replaceChildren();
    return false;
  }

  /**
   * Offers a way out of an empty result.
   * @param {Summary} summary
   */
  async #suggestQuery(summary) {
    const { status, coverage } = summary;
    /** @type {Parameters} */
    const parameters = { ...readUrl(), ...NO_SELECTION, command: "" };
    if (this.#command === "trace") {
      const search = {
        ...parameters,
        query: quoteValue(this.#query.query),
        since: parameters.since ?? "all",
      };
      if (parameters.since || parameters.until) {
        const lookup = { ...parameters, command: "trace", since: "", until: "" };
        getElement("link-note").append(createLink("Look for this ID outside the window", lookup), " · ");
      }
      return getElement("link-note").append(createLink("Search for this ID as a word", search));
    }
    if (this.#command === "search" && (await this.#openPastedId())) return;
    if (status !== "complete") return;
    const range = await findLogRange(summary, this.#signal, true);
    if (range?.isComplete && (range.until <= coverage.since || coverage.until <= range.since)) {
      const text = `Search the logs' own range, ${formatTime(range.since)} to ${formatTime(range.until)} UTC`;
      getElement("link-note").append(
        "This window has no events. ",
        createLink(text, { ...parameters, since: range.since, until: range.until }),
      );
    }
  }
}

/**
 * The window that has the same results later. A node's fast clock can put a match after the snapshot.
 * @param {Result} result
 */
function fixWindow({ line = [], trace = [], summary: { query, coverage } }) {
  const times = [...line.map(({ time }) => time), ...trace.map(({ match_time }) => match_time)];
  const newest = times.sort().at(-1) ?? "";
  const until = query.until ?? (newest < coverage.until ? coverage.until : addMilliseconds(newest, 1));
  return { since: query.since ?? "all", until };
}

/** @param {Progress} progress */
function showProgress(progress) {
  getElement("progress").textContent = `Searching: ${describeWait(progress)}`;
}

// Runs the page's query, and completes its result in place with each revision.

import { callApi, streamRecords, streamRevisions } from "./api.js";
import { showCharts } from "./charts.js";
import { createButton, createElement, getElement, showError } from "./dom.js";
import { findLogRange } from "./fleet.js";
import { addMilliseconds, formatCount, formatQuantity, formatTime } from "./format.js";
import { LineView } from "./line-view.js";
import { createHighlighter, detectCommand, quoteValue } from "./query-text.js";
import { createCoverage, createSummary } from "./summary.js";
import { TraceView } from "./trace-view.js";
import { createLink, formatUrl, NO_SELECTION, navigate, readUrl, updateUrl } from "./url.js";

/** @import { Progress, Result, Summary, TimeWindow } from "./records" */
/** @import { Parameters } from "./url.js" */

const PAGE_SIZE = 100;
const MAX_FOLLOWED_LINES = 10_000;
/** A node that returns within this time is filled in. */
const STALL_TIMEOUT = "30s";

/** One query's part of the page. `signal` ends it. */
export class ResultPage {
  #command;
  /** @type {Parameters} */
  #query;
  #view;
  #signal;
  #running = new AbortController();
  /** The coverage that the charts were asked for with. */
  #chartedStatus = "";
  #charts = new AbortController();
  /** @type {TimeWindow | undefined} */
  #window;

  /**
   * @param {Parameters} parameters
   * @param {AbortSignal} signal
   */
  constructor({ command, query, since, until, limit, margin }, signal) {
    const detected = command ? { command, query } : detectCommand(query);
    this.#command = detected.command;
    this.#query = { query: detected.query, since, until, limit, margin };
    this.#signal = signal;
    const highlighter = createHighlighter(query);
    this.#view =
      this.#command === "search"
        ? new LineView(highlighter, signal)
        : new TraceView(this.#command === "trace", highlighter, signal);
    getElement("main").className = this.#command;
  }

  async run() {
    this.#running.abort();
    this.#running = new AbortController();
    const signal = AbortSignal.any([this.#signal, this.#running.signal]);
    const parameters = { ...this.#query, revisions: "true", "stall-timeout": STALL_TIMEOUT };
    getElement("progress").textContent = "Searching";
    getElement("actions").replaceChildren(createButton("Cancel", () => this.#cancel()));
    try {
      for await (const result of streamRevisions(this.#command, parameters, signal, showProgress)) {
        await this.#showRevision(result);
      }
    } catch (error) {
      if (signal.aborted) return;
      getElement("progress").replaceChildren();
      getElement("actions").replaceChildren();
      throw error;
    }
  }

  /** Shows new lines as they are written, newest first. */
  async follow() {
    const { list } = /** @type {LineView} */ (this.#view);
    const stop = () => navigate({ ...readUrl(), follow: "" });
    getElement("progress").textContent = "Following";
    getElement("actions").replaceChildren(createButton("Stop following", stop));
    const parameters = { ...this.#query, until: "", follow: "true" };
    for await (const batch of streamRecords("search", parameters, this.#signal)) {
      const lines = batch.filter((record) => record.type === "line");
      list.setItems([...lines.reverse(), ...list.items].slice(0, MAX_FOLLOWED_LINES));
      const missing = batch.findLast((record) => record.type === "progress")?.waiting_for;
      if (missing) getElement("progress").textContent = ["Following", ...missing].join(", without ");
    }
    getElement("progress").textContent = "Following has ended";
  }

  #cancel() {
    this.#running.abort();
    this.#charts.abort();
    getElement("progress").textContent = "Cancelled";
    getElement("actions").replaceChildren();
  }

  /** @param {Result} result */
  async #showRevision(result) {
    const { summary } = result;
    this.#showSummary(summary);
    if (summary.final) getElement("progress").replaceChildren();
    await this.#view.showRevision(result);
    if (summary.status === "refused") return getElement("actions").replaceChildren();
    const window = await this.#findWindow(result);
    this.#signal.throwIfAborted();
    if (this.#command !== "trace") this.#updateCharts(summary, window);
    getElement("permalink")?.remove();
    getElement("summary")
      .querySelector(".muted")
      ?.after(createPermalink(this.#command === "trace" ? {} : window));
    if (window.since !== summary.coverage.since) this.#showCoverage(summary, window.since);
    if (!summary.final) return;
    getElement("actions").replaceChildren(...this.#createActions(summary, window));
    if (summary.count.total === 0) await this.#suggestQuery(window);
  }

  /** @param {Summary} summary */
  #showSummary(summary) {
    this.#showCoverage(summary, this.#window?.since);
    getElement("summary").replaceChildren(
      ...createSummary(summary, this.#command === "search" ? "line" : "trace"),
    );
  }

  /**
   * @param {Summary} summary
   * @param {string | undefined} since
   */
  #showCoverage(summary, since) {
    const details = createCoverage(summary, since);
    details.open = getElement("coverage").querySelector("details")?.open ?? false;
    getElement("coverage").replaceChildren(details);
  }

  /**
   * The absolute window that has the same results later. A node's fast clock can put a match after the snapshot.
   * @param {Result} result
   */
  async #findWindow({ line = [], trace = [], summary: { query, coverage } }) {
    const newest = line[0]?.time ?? trace[0]?.match_time ?? "";
    const until = query.until ?? (newest < coverage.until ? coverage.until : addMilliseconds(newest, 1));
    const since =
      query.since ?? this.#window?.since ?? (await findLogRange(this.#signal))?.since ?? coverage.since;
    this.#window = { since: since < until ? since : coverage.since, until };
    return this.#window;
  }

  /**
   * Asks for the charts with the first revision, and again if the final one covers more.
   * @param {Summary} summary
   * @param {TimeWindow} window
   */
  #updateCharts({ final, status, count }, window) {
    if (this.#chartedStatus === "complete" || (this.#chartedStatus && !final)) return;
    this.#chartedStatus = status;
    this.#charts.abort();
    this.#charts = new AbortController();
    const signal = AbortSignal.any([this.#signal, this.#charts.signal]);
    showCharts(this.#command, { ...this.#query, ...window, limit: "" }, count.total > 0, signal).catch(
      showError,
    );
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
    const follow = () => navigate({ ...readUrl(), ...NO_SELECTION, until: "", follow: "true" });
    return [
      returned < count.total ? createButton("More", showMore) : "",
      count.total > 0 ? createButton("Export", () => this.#exportResult(window, count.total)) : "",
      this.#command === "search" ? createButton("Follow", follow) : "",
    ];
  }

  /**
   * Saves all results as NDJSON, which `insitu show` reads.
   * @param {TimeWindow} window
   * @param {number} count
   */
  async #exportResult(window, count) {
    getElement("progress").textContent = `Exporting ${formatQuantity(count, "result")}`;
    const parameters = { ...this.#query, ...window, limit: "all" };
    const file = await (await callApi(this.#command, parameters, { signal: this.#signal })).blob();
    const link = Object.assign(createElement("a", ""), {
      href: URL.createObjectURL(file),
      download: "insitu.ndjson",
    });
    link.click();
    URL.revokeObjectURL(link.href);
    getElement("progress").replaceChildren();
  }

  /**
   * Offers a way out of an empty result.
   * @param {TimeWindow} window
   */
  async #suggestQuery(window) {
    /** @type {Parameters} */
    const parameters = { ...readUrl(), ...NO_SELECTION, command: "" };
    if (this.#command === "trace") {
      const search = {
        ...parameters,
        query: quoteValue(this.#query.query),
        since: parameters.since ?? "all",
      };
      return getElement("link-note").append(createLink("Search for this ID as a word", search));
    }
    const range = await findLogRange(this.#signal);
    if (range && (range.until <= window.since || window.until <= range.since)) {
      const text = `Search the logs' own range, ${formatTime(range.since)} to ${formatTime(range.until)} UTC`;
      getElement("link-note").append(
        "This window has no events. ",
        createLink(text, { ...parameters, ...range }),
      );
    }
  }
}

/** @param {Progress} progress */
function showProgress({ finished_node_count, node_count, waiting_for }) {
  const counts = `${formatCount(finished_node_count)}/${formatCount(node_count)} nodes`;
  getElement("progress").textContent = `Searching: ${counts}, waiting for ${waiting_for.join(", ")}`;
}

/**
 * A link that takes the selection from the page's URL at the moment when it is used.
 * @param {Parameters | TimeWindow} window
 */
function createPermalink(window) {
  const link = Object.assign(createElement("a", "", "permalink"), { id: "permalink" });
  const updateLink = () => {
    link.href = formatUrl({ ...readUrl(), ...window });
  };
  updateLink();
  getElement("main").onclick = getElement("main").onkeydown = updateLink;
  return link;
}

// Runs the queries of the charts, and shows each one's coverage and the nodes that it waits for.

import { streamRevisions } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { createNotice } from "./notices.js";
import { createCoverageNote, describeWait, formatNodes, listNodes } from "./summary.js";
import { NO_SELECTION, readUrl } from "./url.js";

/** @import { Progress, Result, Summary } from "./records" */
/** @import { Parameters } from "./url.js" */
/** @typedef {{showRevision?: (result: Result) => void, showProgress?: (progress: Progress) => void}} Listener */

/** Variants of the page's query, for one revision of its result. */
export class ChartQueries {
  /**
   * @param {string} command `search` or `traces`.
   * @param {Parameters} query
   * @param {Summary} summary
   * @param {AbortSignal} signal
   */
  constructor(command, query, summary, signal) {
    this.command = command;
    this.query = query;
    this.summary = summary;
    this.signal = signal;
    this.absentNodes = new Set(listNodes(summary, "pending", "missing"));
  }

  /**
   * The first revision of a query that waits for no node that the page's result has. The page asks for new charts when
   * its result gains a node, so they need not hold the browser's few connections until then.
   * @param {string} command
   * @param {Parameters} changes To the page's query.
   * @param {Listener} [listener]
   */
  async runQuery(command, changes, listener = {}, signal = this.signal) {
    const parameters = { ...this.query, ...changes, revisions: "true" };
    for await (const result of streamRevisions(command, parameters, signal, listener.showProgress)) {
      const pending = listNodes(result.summary, "pending");
      const hasPageNodes = pending.length > 0 && pending.every((node) => this.absentNodes.has(node));
      if (result.summary.final || hasPageNodes) return result;
      listener.showRevision?.(result);
    }
    throw new Error("The result ended before its summary.");
  }

  /**
   * The nodes that a chart with `summary` has, and the page's result lacks.
   * @param {Summary} summary
   */
  listAddedNodes(summary) {
    return listNodes(summary, "complete", "partial").filter((node) => this.absentNodes.has(node));
  }

  /**
   * Fills the element `id` with each revision of a result, or with its error. Returns the last one.
   * @param {string} id
   * @param {string} title
   * @param {(listener: Listener) => Promise<Result>} loadResult
   * @param {(result: Result, isLast: boolean) => (Node | string)[]} createContent
   */
  async showChart(id, title, loadResult, createContent) {
    const element = getElement(id);
    const wait = createElement("div", "muted waiting");
    const showContent = (/** @type {(Node | string)[]} */ ...children) => {
      const heading = title && children.some(Boolean) ? createElement("h2", "", title) : "";
      if (!this.signal.aborted) element.replaceChildren(heading, ...children);
    };
    const showRevision = (/** @type {Result} */ result, isLast = false) => {
      const isWaiting = !isLast || !this.summary.final;
      const notes = [result.summary, ...(result.otherSummaries ?? [])].map((summary) =>
        createCoverageNote(summary, this.summary.notices, isWaiting),
      );
      const distinctNotes = new Map(notes.map((note) => [note === "" ? "" : note.textContent, note]));
      const addedNodes = this.listAddedNodes(result.summary);
      const difference = `Unlike the count and the list, this includes ${formatNodes(addedNodes)}.`;
      const differenceNote = addedNodes.length > 0 ? createNotice(difference) : "";
      showContent(...createContent(result, isLast), ...distinctNotes.values(), differenceNote);
    };
    const showProgress = (/** @type {Progress} */ progress) => {
      wait.textContent = `Searching: ${describeWait(progress)}`;
      if (this.signal.aborted || element.querySelector(".notice")) return;
      if (element.childElementCount === 0) showContent(wait);
      else element.append(wait);
    };
    try {
      const result = await loadResult({ showRevision, showProgress });
      showRevision(result, true);
      return result;
    } catch (error) {
      showContent(createNotice(/** @type {Error} */ (error).message));
      return undefined;
    }
  }

  /**
   * The page for `query` in the window that the charts count.
   * @param {string} query
   * @returns {Parameters}
   */
  getTarget(query) {
    const { since, until } = this.query;
    return { ...readUrl(), ...NO_SELECTION, command: "", since, until, query };
  }
}

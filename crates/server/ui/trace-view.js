// The list of a pattern's traces, and the selected one's waterfall.

import { runQuery } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { formatRowTime, getPreview } from "./format.js";
import { closeInspector, showInspector } from "./inspector.js";
import { List } from "./list.js";
import { createCoverageNote } from "./summary.js";
import { formatTraceDuration, Timeline } from "./timeline.js";
import { pickOptions, readUrl, updateUrl } from "./url.js";

/** @import { Line, Result, Trace } from "./records" */

export class TraceView {
  /** @type {List<Trace>} */
  #list;
  /** @type {Timeline | undefined} */
  #timeline;
  /** The trace that is on the screen, or that the page's URL asks for. */
  #selectedId = history.state?.isTraceDefault ? "" : readUrl().trace;
  /** The page has opened the trace by itself, and the user has selected nothing. */
  #isDefault = false;
  /** The event of the page's URL, until it is shown. */
  #linkedEventId = readUrl().line;
  /** @type {(time: string) => boolean} */
  #isOutsideWindow = () => false;
  #hasList;
  #highlighter;
  #signal;

  /**
   * @param {boolean} isLookup The query is one ID, which needs a list only if it leads to several traces.
   * @param {RegExp | undefined} highlighter
   * @param {AbortSignal} signal
   */
  constructor(isLookup, highlighter, signal) {
    this.#hasList = (/** @type {Trace[]} */ traces) => traces.length > (isLookup ? 1 : 0);
    this.#highlighter = highlighter;
    this.#signal = signal;
    this.#list = new List({
      label: "Traces",
      lineCount: 2,
      getKey: (trace) => trace.trace_id,
      createRow: createTraceRow,
      select: (trace) => {
        this.#linkedEventId = "";
        this.#isDefault = false;
        this.#openTrace(trace);
      },
    });
  }

  /** @param {Result} result */
  async showRevision({ trace: traces = [], summary }) {
    const { since, until } = summary.query;
    this.#isOutsideWindow = (time) => Boolean((since && time < since) || (until && time >= until));
    if (this.#hasList(traces) && !this.#list.element.isConnected)
      getElement("results").append(this.#list.element);
    this.#list.setItems(traces);
    if (this.#isDefault && !traces.some((trace) => trace.trace_id === this.#selectedId)) this.#closeTrace();
    this.#isDefault ||= !this.#selectedId;
    const selected = this.#selectedId
      ? traces.find((trace) => trace.trace_id === this.#selectedId)
      : traces[0];
    if (selected && this.#timeline) {
      this.#timeline.setTrace(selected);
      this.#openLinkedEvent(selected);
      getElement("link-note").replaceChildren();
    } else if (selected) {
      this.#openTrace(selected);
      this.#list.revealItem(selected.trace_id);
    } else if (this.#timeline) {
      getElement("link-note").textContent = "The open trace is no longer among the listed results.";
      if (summary.final) await this.#reloadTrace();
    } else if (this.#selectedId && summary.final) {
      await this.#findLinkedTrace();
    }
    if (summary.final && this.#timeline && this.#linkedEventId) {
      const note = "The linked event cannot be opened: no covered log has it in this trace.";
      getElement("link-note").append(createElement("div", "", note));
    }
  }

  #closeTrace() {
    this.#timeline = undefined;
    this.#selectedId = "";
    updateUrl({ trace: "" });
    getElement("timeline").replaceChildren();
  }

  #lookUpTrace() {
    return runQuery("trace", { ...pickOptions(readUrl()), query: this.#selectedId }, this.#signal);
  }

  /** The result no longer has the open trace, whose waterfall may lack the nodes that have answered since. */
  async #reloadTrace() {
    const timeline = this.#timeline;
    const { trace: traces = [], summary } = await this.#lookUpTrace();
    if (timeline !== this.#timeline) return;
    const trace = traces.find(({ trace_id }) => trace_id === this.#selectedId) ?? traces[0];
    if (trace) timeline?.setTrace(trace);
    else this.#closeTrace();
    getElement("link-note").append(trace ? " It was read again by its ID." : "", createCoverageNote(summary));
  }

  async #findLinkedTrace() {
    const id = this.#selectedId;
    const { trace: traces = [], summary } = await this.#lookUpTrace();
    if (this.#timeline) return;
    if (traces[0]) this.#openTrace(traces[0]);
    const note = traces[0]
      ? "The linked trace is not among the listed results, so it was opened by its ID."
      : `The linked trace ${id} cannot be opened: no covered log has it.`;
    getElement("link-note").replaceChildren(note, createCoverageNote(summary));
  }

  /** @param {Trace} trace */
  #openTrace(trace) {
    this.#selectedId = trace.trace_id;
    updateUrl({ trace: trace.trace_id }, { isTraceDefault: this.#isDefault });
    getElement("link-note").replaceChildren();
    if (!this.#linkedEventId) closeInspector();
    this.#timeline = new Timeline(getElement("timeline"), trace, this.#highlighter, (line) =>
      this.#inspect(line),
    );
    this.#openLinkedEvent(trace);
  }

  /** @param {Trace} trace A later revision may be the first to have the event. */
  #openLinkedEvent(trace) {
    const event = trace.events.find(({ id }) => id === this.#linkedEventId);
    if (!event) return;
    this.#inspect(event);
    this.#timeline?.revealEvent(event);
  }

  /** @param {Line} line */
  #inspect(line) {
    this.#linkedEventId = "";
    this.#isDefault = false;
    updateUrl({}, { isTraceDefault: false });
    showInspector(line, this.#highlighter, this.#signal, this.#isOutsideWindow(line.time));
  }
}

/** @param {Trace} trace */
function createTraceRow(trace) {
  const error = trace.events.find((event) => event.first_error);
  const services = new Set(
    trace.spans.toSorted((left, right) => left.depth - right.depth).map((span) => span.service),
  );
  const row = createElement(
    "div",
    "trace",
    createElement(
      "div",
      "row",
      createElement("span", "muted", formatRowTime(trace.match_time)),
      createElement("span", "", formatTraceDuration(trace)),
      createElement("span", "text muted", [...services].join(" ")),
      trace.match === "possible" ? createElement("span", "possible", "possible") : "",
    ),
    createElement(
      "div",
      "row",
      createElement("span", "id muted", trace.trace_id),
      error?.possible_first_error ? createElement("span", "possible", "first error undecided") : "",
      error ? createElement("span", "text level-error", `${error.service}: ${getPreview(error)}`) : "",
    ),
  );
  row.title = trace.trace_id;
  return row;
}

// One trace as a waterfall: each span's bar, followed by its matched events and errors, or by all its events.

import { createElement, highlightText } from "./dom.js";
import { formatMilliseconds, formatQuantity, formatTime, getPreview } from "./format.js";
import { List } from "./list.js";
import { replaceFlags } from "./notices.js";

/** @import { Line, Span, Trace } from "./records" */
/** @typedef {{span: Span, events: Line[], event?: Line}} Item A span's bar or, with `event`, one of its lines. */

const MAX_INDENT_DEPTH = 12;

export class Timeline {
  #header = createElement("header", "");
  #checkbox = Object.assign(createElement("input", ""), { type: "checkbox" });
  /** @type {List<Item>} */
  #list;
  /** @type {Item[]} */
  #items = [];
  #duration = 1;

  /**
   * Shows `trace` in `panel`, opened at its first error.
   * @param {HTMLElement} panel
   * @param {Trace} trace
   * @param {RegExp | undefined} highlighter
   * @param {(line: Line) => void} inspect
   */
  constructor(panel, trace, highlighter, inspect) {
    this.#list = new List({
      label: "Waterfall",
      getKey: ({ event, events }) => event?.id ?? `span ${events[0].id}`,
      createRow: (item) =>
        item.event ? createEventRow(item.event, item.span, highlighter) : createSpanRow(item, this.#duration),
      select: ({ event, events }) => inspect(event ?? findMainEvent(events)),
    });
    this.#checkbox.checked = !trace.events.some((event) => event.matched);
    this.#checkbox.onchange = () => this.#filterItems();
    panel.replaceChildren(this.#header, this.#list.element);
    this.setTrace(trace);
    const firstError = trace.events.find((event) => event.first_error);
    if (firstError) this.#list.revealItem(firstError.id);
  }

  /**
   * Shows a later revision of the same trace, without moving the visible rows.
   * @param {Trace} trace
   */
  setTrace(trace) {
    const eventsBySpan = Map.groupBy(trace.events, (event) => event.span);
    this.#items = trace.spans.flatMap((span, index) => {
      const events = eventsBySpan.get(index) ?? [];
      return [{ span, events }, ...events.map((event) => ({ span, events, event }))];
    });
    this.#duration = trace.duration_ms || 1;
    const label = createElement("label", "muted", this.#checkbox, " all events");
    this.#header.replaceChildren(...describeTrace(trace), label);
    this.#filterItems();
  }

  /**
   * Selects an event without opening it, and lists all events if it would be hidden.
   * @param {Line} event
   */
  revealEvent(event) {
    this.#checkbox.checked ||= !event.matched && !isError(event);
    this.#filterItems();
    this.#list.revealItem(event.id);
  }

  #filterItems() {
    const isShown = (/** @type {Item} */ { event }) =>
      this.#checkbox.checked || !event || event.matched || isError(event);
    this.#list.setItems(this.#items.filter(isShown));
  }
}

/** @param {Trace} trace */
export function formatTraceDuration({ duration_ms, events }) {
  return (events.some((event) => event.whole_second) ? "≈" : "") + formatMilliseconds(duration_ms);
}

/** @param {Trace} trace */
function describeTrace(trace) {
  const { events, spans } = trace;
  const nodeCount = new Set(events.map((event) => event.node)).size;
  const size = `${formatQuantity(events.length, "event")} on ${formatQuantity(nodeCount, "node")}`;
  const facts = [
    `${formatTime(trace.start)} UTC`,
    formatTraceDuration(trace),
    size,
    spans.some((span) => span.clock === "measured") && "corrected by measured clocks",
    spans.some((span) => span.clock === "inferred") && "shifted to fit spans in their parents",
    spans.some((span) => span.inferred) && "~ nesting inferred",
  ];
  const warnings = [
    trace.reason && `possible: ${replaceFlags(trace.reason)}`,
    trace.truncated && "truncated",
    events.some((event) => event.possible_first_error) && "the failure may have begun at any error with a ?",
    trace.whole === false && "may lack the events of nodes or times that are not covered",
  ];
  return [
    createElement("strong", "", trace.trace_id),
    createElement("span", "muted", facts.filter(Boolean).join(" · ")),
    createElement("span", "notice", warnings.filter(Boolean).join(" · ")),
  ];
}

/** @param {Line} line */
function isError(line) {
  return line.level === "error" || line.level === "fatal";
}

/**
 * The event that a click on a span opens.
 * @param {Line[]} events
 */
function findMainEvent(events) {
  return events.find((event) => event.first_error) ?? events.find(isError) ?? events[0];
}

/**
 * @param {Item} item
 * @param {number} traceDuration
 */
function createSpanRow({ span, events }, traceDuration) {
  const bar = createElement("div", events.some(isError) ? "failed" : "");
  bar.style.marginLeft = `${(98 * span.offset_ms) / traceDuration}%`;
  bar.style.width = `${(98 * (span.duration_ms ?? 0)) / traceDuration}%`;
  const name = createElement("strong", "", `${span.inferred ? "~" : ""}${span.service}`);
  const label = createElement(
    "span",
    "label",
    createIndent(span),
    name,
    createElement("span", "muted", ` ${span.node}`),
  );
  const length = createElement("span", "offset muted", formatMilliseconds(span.duration_ms));
  return createElement("div", "row span", label, createElement("div", "track", bar), length);
}

/**
 * @param {Line} event
 * @param {Span} span
 * @param {RegExp | undefined} highlighter
 */
function createEventRow(event, span, highlighter) {
  return createElement(
    "div",
    `row event${event.matched ? " matched" : ""}${event.first_error || event.possible_first_error ? " first-error" : ""}${event.possible_first_error ? " undecided" : ""}`,
    createIndent(span),
    createElement("span", "offset muted", `+${formatMilliseconds(event.offset_ms ?? 0)}`),
    createElement("span", `level level-${event.level}`, event.level ?? ""),
    event.possible_first_error ? createElement("span", "possible", "first error?") : "",
    createElement("span", "text", highlightText(getPreview(event), highlighter)),
  );
}

/** @param {Span} span */
function createIndent(span) {
  return createElement("span", "indent", " ".repeat(Math.min(span.depth, MAX_INDENT_DEPTH)));
}

// One trace as a waterfall: each span's bar, followed by its matched events and errors, or by all its events.

import { createElement, createList } from "./dom.js";
import { formatCount, formatMilliseconds, formatTime, getPreview, parseTime } from "./format.js";

/** @import { Line, Span, Trace } from "./records" */
/** @typedef {{span: Span, events: Line[], event?: Line}} Item A span's bar or, with `event`, one of its lines. */

const MAX_INDENT_DEPTH = 12;

/**
 * @param {Trace} trace
 * @param {(line: Line) => void} inspect
 */
export function createTimeline(trace, inspect) {
  const start = parseTime(trace.start);
  const duration = parseTime(trace.end) - start;
  const eventsBySpan = Map.groupBy(trace.events, getSpanKey);
  /** @type {Item[]} */
  const allItems = trace.spans.flatMap((span) => {
    const events = eventsBySpan.get(getSpanKey(span)) ?? [];
    return [{ span, events }, ...events.map((event) => ({ span, events, event }))];
  });
  const createRow = (/** @type {Item} */ item) =>
    item.event ? createEventRow(item.event, item.span, start) : createSpanRow(item, start, duration);
  const checkbox = createElement("input", "");
  checkbox.type = "checkbox";
  checkbox.checked = !trace.events.some((event) => event.matched);
  const createRows = () => {
    const items = allItems.filter(
      ({ event }) => checkbox.checked || !event || event.matched || isError(event),
    );
    return createList(items, createRow, (item) => inspect(item.event ?? item.events[0]));
  };
  let list = createRows();
  checkbox.onchange = () => {
    const replacement = createRows();
    list.replaceWith(replacement);
    list = replacement;
  };
  const header = createElement("header", "", ...describeTrace(trace));
  header.append(createElement("label", "muted", checkbox, " all events"));
  return [header, list];
}

/** @param {Trace} trace */
function describeTrace({ trace_id, start, end, events, spans, reason, truncated }) {
  const nodeCount = new Set(events.map((event) => event.node)).size;
  const duration = formatMilliseconds(parseTime(end) - parseTime(start));
  const warnings = [
    reason && `possible: ${reason}`,
    truncated && "truncated",
    spans.some((span) => span.inferred) && "~ nesting inferred from timestamps",
  ];
  return [
    createElement("strong", "", trace_id),
    createElement(
      "span",
      "muted",
      `${formatTime(start)} · ${duration} · ${formatCount(events.length)} events on ${formatCount(nodeCount)} nodes`,
    ),
    createElement("span", "notice", warnings.filter(Boolean).join(" · ")),
  ];
}

/** @param {Span | Line} item */
function getSpanKey({ span_id, node, service }) {
  return span_id ?? `${node} ${service}`;
}

/** @param {Line} line */
function isError(line) {
  return line.level === "error" || line.level === "fatal";
}

/**
 * @param {Item} item
 * @param {number} traceStart
 * @param {number} traceDuration
 */
function createSpanRow({ span, events }, traceStart, traceDuration) {
  const offset = parseTime(span.start) - traceStart;
  const duration = parseTime(span.end) - parseTime(span.start);
  const bar = createElement("div", events.some(isError) ? "failed" : "");
  bar.style.marginLeft = `${(99.5 * offset) / (traceDuration || 1)}%`;
  bar.style.width = `${(99.5 * duration) / (traceDuration || 1)}%`;
  const name = createElement("strong", "", `${span.inferred ? "~" : ""}${span.service}`);
  const label = createElement(
    "span",
    "label",
    getIndent(span),
    name,
    createElement("span", "muted", ` ${span.node}`),
  );
  const length = createElement("span", "offset muted", formatMilliseconds(duration));
  return createElement("button", "row span", label, createElement("div", "track", bar), length);
}

/**
 * @param {Line} event
 * @param {Span} span
 * @param {number} traceStart
 */
function createEventRow(event, span, traceStart) {
  return createElement(
    "button",
    event.matched ? "row event matched" : "row event",
    createElement("span", "", getIndent(span)),
    createElement("span", "offset muted", `+${formatMilliseconds(parseTime(event.time) - traceStart)}`),
    createElement("span", `level level-${event.level}`, event.level ?? ""),
    createElement("span", "text", getPreview(event)),
  );
}

/** @param {Span} span */
function getIndent(span) {
  return "  ".repeat(Math.min(span.depth, MAX_INDENT_DEPTH));
}

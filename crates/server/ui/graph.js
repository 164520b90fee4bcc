// The service graph of all traces or of a query's, as a drawing and a table. An edge opens its traces.

import { streamRevisions } from "./api.js";
import { ChartQueries } from "./chart-queries.js";
import { createButton, createElement, getElement } from "./dom.js";
import { exportTable } from "./export.js";
import {
  addMilliseconds,
  cleanText,
  formatCount,
  formatMilliseconds,
  formatQuantity,
  formatShare,
} from "./format.js";
import { drawGraph, isFailing } from "./graph-drawing.js";
import { detectCommand, formatTerm } from "./query-text.js";
import { createCoverage, createSummary, describeWait, finishSummary, hasLoss } from "./summary.js";
import { createLink, createPermalink, formatUrl, navigate, pickOptions, readUrl, updateUrl } from "./url.js";

/** @import { Edge, Result, Summary } from "./records" */
/** @import { Parameters } from "./url.js" */

/** The names of an HTTP status, as in `STATUS_NAMES` of the model. */
const STATUS_NAMES = [
  "status",
  "status_code",
  "statusCode",
  "StatusCode",
  "res.statusCode",
  "http.status",
  "http.status_code",
  "http.response.status_code",
  "httpRequest.status",
];
/** The events that make a call count as failed. */
const FAILURE_FILTER = `(level>=error or ${STATUS_NAMES.map((name) => `${name}:5xx`).join(" or ")})`;
/** About as many fit on a screen. */
const DEFAULT_DRAWN_EDGE_COUNT = 30;
const MAX_DRAWN_EDGE_COUNT = 300;
const MAX_LISTED_EDGE_COUNT = 1000;
const COLUMNS = ["caller → callee", "calls", "errors", "p50", "p99"];

/**
 * The pattern for what the user typed. A filter selects the traces that have such a line.
 * @param {string} text
 */
function toPattern(text) {
  const { command, query } = detectCommand(text.trim());
  if (command === "trace") return `{${formatTerm("trace_id", query)}}`;
  return command === "search" && query ? `{${query}}` : query;
}

/**
 * The page of the graph's traces that have the call `edge`. The graph counts the calls that the timelines show, as `~>` does.
 * @param {Parameters} query
 * @param {Edge} edge
 * @param {{filter?: string, bound?: string}} callee Further tests of the callee's span.
 */
function getEdgeTarget(query, edge, { filter = "", bound = "" } = {}) {
  const call = `{${formatTerm("service", edge.caller)}} ~> {${formatTerm("service", edge.callee)}${filter}}${bound}`;
  return { ...query, query: query.query ? `(${query.query}) and (${call})` : call };
}

/**
 * @param {Parameters} query
 * @param {Edge} edge
 * @param {string} mark Follows each figure.
 */
function createEdgeRow(query, edge, mark) {
  const { caller, callee, count, error_count, inferred_count, estimated, value } = edge;
  const formatEstimate = (/** @type {number} */ number) => `${estimated ? "≈" : ""}${formatCount(number)}`;
  const name = createLink(cleanText(`${caller} → ${callee}`), getEdgeTarget(query, edge));
  const inferred = createElement("span", "muted", inferred_count > 0 ? " ~" : "");
  inferred.title = `${formatQuantity(inferred_count, "call")} inferred from timestamps`;
  const errors = createLink(
    `${formatEstimate(error_count)} (${formatShare(error_count / count)})`,
    getEdgeTarget(query, edge, { filter: ` ${FAILURE_FILTER}` }),
  );
  errors.className = isFailing(edge) ? "level-error" : "";
  // A percentile is within 1% of the true value.
  const bound = ` span_duration>=${Math.floor(990 * (value?.p99 ?? 0))}us`;
  const slowest = createLink(formatMilliseconds(value?.p99 ?? null), {
    ...getEdgeTarget(query, edge, { bound }),
    sort: "duration",
  });
  const cells = [
    [name, inferred],
    [formatEstimate(count), mark],
    [error_count > 0 ? errors : "0", mark],
    [formatMilliseconds(value?.p50 ?? null), mark],
    [value ? slowest : "–", mark],
  ];
  return createElement("tr", "", ...cells.map((cell) => createElement("td", "", ...cell)));
}

/**
 * Shows the edges of the service that the page's URL selects, or all. Failing edges come first.
 * @param {Parameters} query
 * @param {Result} result
 */
function showEdges(query, result, drawnCount = DEFAULT_DRAWN_EDGE_COUNT) {
  const { service } = readUrl();
  const selectService = (/** @type {string} */ name) => {
    history.pushState(history.state, "");
    updateUrl({ service: name === service ? "" : name });
    showEdges(query, result);
  };
  const edges = (result.edge ?? [])
    .filter(({ caller, callee }) => !service || [caller, callee].includes(service))
    .sort((left, right) => Number(isFailing(right)) - Number(isFailing(left)));
  const mark = hasLoss(result.summary) ? "?" : "";
  const describeEdge = (/** @type {Edge} */ edge) => ({
    href: formatUrl(getEdgeTarget(query, edge)),
    title: cleanText(
      `${edge.caller} → ${edge.callee}: ${edge.estimated ? "about " : ""}${formatQuantity(edge.count, "call")}, ${formatShare(edge.error_count / edge.count)} with errors, p99 ${formatMilliseconds(edge.value?.p99 ?? null)}${mark && ", in the covered logs"}`,
    ),
  });
  const notes = [
    mark && "?: only the covered logs are counted, so an edge may be missing, or fail without being red.",
    edges.some(({ estimated }) => estimated) && "Estimated from a sample, which may lack rare calls.",
    edges.length > drawnCount && `Only ${drawnCount} are drawn: the failing and the most frequent.`,
    edges.length > MAX_LISTED_EDGE_COUNT && `Only ${formatCount(MAX_LISTED_EDGE_COUNT)} are listed.`,
    edges.length === 0 && "No covered trace has such a call from one service to another.",
  ];
  const header = createElement(
    "header",
    "",
    createElement(
      "strong",
      "",
      `${formatQuantity(edges.length, "edge")}${service ? ` of ${cleanText(service)}` : ""}`,
    ),
    service ? createButton("All services", () => selectService("")) : "",
    createElement(
      "span",
      "muted",
      "An edge opens its traces, and a service shows only its own edges. Red: 1% or more have errors. Dashed, ~: inferred from timestamps.",
    ),
    createElement("span", "notice", notes.filter(Boolean).join(" ")),
    drawnCount < Math.min(edges.length, MAX_DRAWN_EDGE_COUNT)
      ? createButton("Draw more", () => showEdges(query, result, MAX_DRAWN_EDGE_COUNT))
      : "",
  );
  const drawing = edges.length > 0 ? drawGraph(edges.slice(0, drawnCount), describeEdge, selectService) : "";
  const table = createElement(
    "table",
    "",
    createElement("tr", "muted", ...COLUMNS.map((name) => createElement("th", "", name))),
    ...edges.slice(0, MAX_LISTED_EDGE_COUNT).map((edge) => createEdgeRow(query, edge, mark)),
  );
  const parts = [drawing, table].map((part) => createElement("div", "scroll", part));
  getElement("results").replaceChildren(header, createElement("div", "graph-parts", ...parts));
}

/**
 * The end of a result that has none: that of its coverage, or after the newest event that is dated ahead of that.
 * @param {Parameters} query
 * @param {Summary} summary
 * @param {number} startTime When the page asked for the result, by `performance.now`.
 * @param {AbortSignal} signal
 */
async function findEnd({ nodes }, summary, startTime, signal) {
  const since = summary.coverage.until;
  const queries = new ChartQueries("search", { query: "*", nodes, since, limit: "1" }, summary, signal);
  const newest = (await queries.runQuery("search", {}).catch(() => undefined))?.line?.[0];
  // An earlier event may have been written after the result.
  const isAhead = newest && Date.parse(newest.time) - Date.parse(since) > performance.now() - startTime;
  return isAhead ? addMilliseconds(newest.time, 1) : since;
}

/**
 * @param {Parameters} parameters
 * @param {AbortSignal} signal
 */
export async function showGraph(parameters, signal) {
  const { since, until } = parameters;
  const query = {
    ...pickOptions(parameters),
    certain: "",
    query: toPattern(parameters.query ?? ""),
    since,
    until,
  };
  const progress = getElement("progress");
  const listResults = createButton("List the results", () =>
    navigate({ ...readUrl(), view: "", service: "" }),
  );
  getElement("main").className = "graph";
  progress.textContent = "Searching";
  const startTime = performance.now();
  const revisions = streamRevisions("graph", { ...query, revisions: "true" }, signal, (record) => {
    progress.textContent = `Searching: ${describeWait(record)}`;
  });
  /** @type {Summary | undefined} */
  let summary;
  try {
    for await (const result of revisions) {
      summary = result.summary;
      const needsEnd = summary.final && summary.status !== "refused" && !summary.query.until;
      const end = needsEnd ? await findEnd(query, summary, startTime, signal) : summary.coverage.until;
      if (signal.aborted) return;
      getElement("coverage").replaceChildren(createCoverage(summary));
      if (summary.status === "refused") return;
      getElement("summary").replaceChildren(...createSummary({ ...summary, first_seen: undefined }, "trace"));
      const fixedQuery = {
        ...query,
        since: summary.query.since ?? "all",
        until: summary.query.until ?? end,
      };
      const { since, until } = fixedQuery;
      getElement("summary")
        .querySelector(".muted")
        ?.after(createPermalink(() => ({ since, until })));
      showEdges(fixedQuery, result);
      const saveEdges = createButton("CSV", () => exportTable("graph", fixedQuery));
      getElement("actions").replaceChildren(parameters.query ? listResults : "", saveEdges);
    }
  } finally {
    if (!signal.aborted) progress.replaceChildren();
    if (!signal.aborted && summary?.final === false)
      getElement("coverage").replaceChildren(createCoverage(finishSummary(summary, "the query failed")));
  }
}

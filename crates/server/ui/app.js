// The page. Its URL holds the whole query, so every view can be shared and the back button works.

import { runQuery, storeToken } from "./api.js";
import { createElement, createLink, createList, getElement } from "./dom.js";
import { formatCount, formatTimeOfDay, getPreview } from "./format.js";
import { chooseStep, createGroups, createHistogram } from "./histogram.js";
import { createInspector } from "./inspector.js";
import { createCoverage, createSummary } from "./summary.js";
import { createTimeline } from "./timeline.js";

/** @import { Line, Progress, Result, Summary, Trace } from "./records" */
/** @typedef {Record<string, string>} Parameters */

const EXAMPLES = {
  "Checkouts that failed after payment retried twice within two seconds":
    "({service:payment retrying} times 2 within 2s) then {service:checkout level:error}",
  "Requests that retried and did not fail": "{retrying} and not {level:error}",
  "Server errors": "level:error status>=500",
  "A phrase, or a regular expression": '"connection reset" or message~"time(d )?out"',
};
const TOP_GROUP_COUNT = "20";

const form = /** @type {HTMLFormElement} */ (getElement("query-form"));
const main = /** @type {HTMLElement} */ (document.querySelector("main"));
let controller = new AbortController();

/** @returns {Parameters} */
function readUrl() {
  return Object.fromEntries(new URLSearchParams(location.search));
}

/** @param {Parameters} parameters */
function formatUrl(parameters) {
  return `?${new URLSearchParams(Object.entries(parameters).filter(([, value]) => value))}`;
}

/** @param {Parameters} parameters */
function navigate(parameters) {
  history.pushState(null, "", formatUrl(parameters));
  showPage();
}

/**
 * A trace ID has 32 hexadecimal digits, alone or as a UUID after `req-`. In quotes it is searched as a word.
 * @param {string} text
 */
function detectCommand(text) {
  if (/^[\s(]*\{/.test(text)) return "traces";
  return /^([0-9a-f]{32}|req-[0-9a-f-]{36})$/i.test(text.trim()) ? "trace" : "search";
}

function showPage() {
  controller.abort();
  controller = new AbortController();
  const parameters = readUrl();
  for (const input of form.querySelectorAll("input")) input.value = parameters[input.name] ?? "";
  for (const id of ["coverage", "summary", "histogram", "groups", "results", "timeline", "inspector"]) {
    getElement(id).replaceChildren();
  }
  document.title = parameters.query ? `${parameters.query} · insitu` : "insitu";
  getElement("error").hidden = true;
  getElement("examples").hidden = Boolean(parameters.query);
  getElement("overview").hidden = main.hidden = !parameters.query;
  if (parameters.query) showResult(parameters, controller.signal).catch(showError);
}

/** @param {Error} error */
function showError(error) {
  if (error.name === "AbortError") return;
  getElement("error").textContent = error.message;
  getElement("error").hidden = false;
  if (!getElement("coverage").hasChildNodes()) getElement("summary").replaceChildren();
}

/** @param {Progress} progress */
function showProgress({ finished_node_count, node_count, waiting_for }) {
  const counts = `${formatCount(finished_node_count)}/${formatCount(node_count)} nodes`;
  getElement("summary").textContent = `Searching: ${counts}, waiting for ${waiting_for.join(", ")}`;
}

/**
 * @param {Parameters} parameters
 * @param {AbortSignal} signal
 */
async function showResult({ command: givenCommand, by, trace, ...parameters }, signal) {
  const command = givenCommand ?? detectCommand(parameters.query);
  getElement("summary").textContent = "Searching";
  main.className = command;
  const result = await runQuery(command, parameters, signal, showProgress);
  const { summary } = result;
  getElement("coverage").replaceChildren(createCoverage(summary));
  getElement("summary").replaceChildren(...createSummary(summary, command === "search" ? "line" : "trace"));
  if (command === "search") showLines(result.lines);
  else showTraces(result, trace, command === "traces");
  if (command === "trace" || summary.status === "refused") return;

  // The absolute window makes a shared URL show the same result later.
  const window = {
    since: summary.query.since ?? summary.coverage.since,
    until: summary.query.until ?? summary.coverage.until,
  };
  const link = createLink("permalink", { ...readUrl(), ...window });
  link.id = "permalink";
  getElement("summary").querySelector(".muted")?.append(" · ", link);
  await showCharts(
    command === "search" ? "stats" : "traces",
    { ...parameters, ...window, limit: "" },
    by,
    signal,
  );
}

/**
 * @param {string} command
 * @param {Parameters & {since: string, until: string}} query
 * @param {string | undefined} by
 * @param {AbortSignal} signal
 */
async function showCharts(command, query, by, signal) {
  const createWarning = (/** @type {Summary} */ summary) =>
    summary.status === "complete" || document.querySelector("#coverage .incomplete")
      ? ""
      : createCoverage(summary);
  const step = chooseStep(query);
  const zoom = (/** @type {string} */ since, /** @type {string} */ until) =>
    navigate({ ...readUrl(), since, until, trace: "" });
  const counts = await runQuery(command, { ...query, step: `${step}ms` }, signal);
  getElement("histogram").replaceChildren(
    ...createHistogram(counts, step, zoom),
    createWarning(counts.summary),
  );
  if (by) {
    const groups = await runQuery(command, { ...query, by, top: TOP_GROUP_COUNT }, signal);
    getElement("groups").replaceChildren(createWarning(groups.summary), ...createGroups(groups));
  }
}

/** @param {Line[]} lines */
function showLines(lines) {
  const createRow = (/** @type {Line} */ line) =>
    createElement(
      "button",
      "row",
      createElement("span", "muted", formatTimeOfDay(line.time)),
      createElement("span", `level level-${line.level}`, line.level ?? ""),
      createElement("span", "source muted", `${line.service} ${line.node}`),
      createElement("span", "text", getPreview(line)),
    );
  if (lines.length > 0) getElement("results").replaceChildren(createList(lines, createRow, inspectLine));
}

/**
 * @param {Result} result
 * @param {string | undefined} selectedId
 * @param {boolean} hasList
 */
function showTraces({ traces }, selectedId, hasList) {
  const createRow = (/** @type {Trace} */ trace) =>
    createElement(
      "button",
      "row",
      createElement("span", "muted", formatTimeOfDay(trace.match_time)),
      createElement("span", "text", trace.trace_id),
      createElement("span", "muted", `${formatCount(trace.events.length)} ev`),
      createElement("span", trace.match, trace.match.padEnd(8)),
    );
  const showTrace = (/** @type {Trace} */ trace) => {
    getElement("timeline").replaceChildren(...createTimeline(trace, inspectLine));
    getElement("inspector").replaceChildren();
  };
  const selectTrace = (/** @type {Trace} */ trace) => {
    history.replaceState(null, "", formatUrl({ ...readUrl(), trace: trace.trace_id }));
    const link = document.querySelector("#permalink");
    if (link instanceof HTMLAnchorElement) {
      link.href = formatUrl({
        ...Object.fromEntries(new URLSearchParams(link.search)),
        trace: trace.trace_id,
      });
    }
    showTrace(trace);
  };
  const selected = traces.find((trace) => trace.trace_id === selectedId) ?? traces.at(0);
  if (!selected) return;
  if (hasList) getElement("results").replaceChildren(createList(traces, createRow, selectTrace, selected));
  showTrace(selected);
}

/** @param {Line} line */
function inspectLine(line) {
  getElement("inspector").replaceChildren(...createInspector(line, controller.signal, showError));
}

storeToken();
for (const [description, query] of Object.entries(EXAMPLES)) {
  getElement("examples").append(createElement("div", "", description, createLink(query, { query })));
}
form.onsubmit = (event) => {
  event.preventDefault();
  const values = Object.fromEntries(
    [...form.querySelectorAll("input")].map((input) => [input.name, input.value]),
  );
  navigate(values.query === readUrl().query ? { ...readUrl(), ...values, trace: "" } : values);
};
window.onpopstate = showPage;
showPage();

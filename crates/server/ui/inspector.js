// One event's exact text, its neighbours in its file, and links to related queries.

import { runQuery } from "./api.js";
import { createElement, createLink } from "./dom.js";
import { getText, quoteValue } from "./format.js";
import { createCoverage } from "./summary.js";

/** @import { Line } from "./records" */

const CONTEXT_LINE_COUNT = "20";
const NEARBY_MILLISECONDS = 2000;

/**
 * @param {Line} line
 * @param {AbortSignal} signal
 * @param {(error: Error) => void} showError
 */
export function createInspector(line, signal, showError) {
  const body = createElement("div", "scroll", createElement("pre", "", getText(line)));
  const contextButton = createElement("button", "", "Context");
  contextButton.onclick = () => showContext(line, body, signal).catch(showError);
  const getTime = (/** @type {number} */ offset) => new Date(Date.parse(line.time) + offset).toISOString();
  const nearby = {
    query: `node:${quoteValue(line.node)}`,
    since: getTime(-NEARBY_MILLISECONDS),
    until: getTime(NEARBY_MILLISECONDS),
  };
  const header = createElement(
    "header",
    "",
    createElement("span", "muted", `${line.node}:${line.path} at byte ${line.offset} · ${line.time}`),
    contextButton,
    createLink("This node, ±2 s", nearby),
    line.trace_id ? createLink("Timeline", { query: line.trace_id, command: "trace" }) : "",
  );
  return [header, body];
}

/**
 * @param {Line} line
 * @param {HTMLElement} body
 * @param {AbortSignal} signal
 */
async function showContext(line, body, signal) {
  const parameters = { query: line.id, time: line.time, context: CONTEXT_LINE_COUNT };
  const { lines, summary } = await runQuery("context", parameters, signal);
  const blocks = lines
    .reverse()
    .map((other) => createElement("pre", other.id === line.id ? "matched" : "", getText(other)));
  body.replaceChildren(summary.status === "complete" ? "" : createCoverage(summary), ...blocks);
  body.querySelector(".matched")?.scrollIntoView({ block: "center" });
}

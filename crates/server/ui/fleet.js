// The fleet screen: each node's health, problems first, and the running queries.

import { callApi, runQuery } from "./api.js";
import { createButton, createElement, getElement } from "./dom.js";
import {
  addMilliseconds,
  formatBytes,
  formatCount,
  formatMilliseconds,
  formatQuantity,
  formatTime,
} from "./format.js";
import { List } from "./list.js";

/** @import { NodeStatus, RunningQuery } from "./records" */

const COLUMNS = ["node", "health", "services", "index lag", "logs (UTC)", "clock"];
const RANGE_TIMEOUT = "2s";
/** The screen is there to name the silent nodes. */
const DEFAULT_STALL_TIMEOUT = { "stall-timeout": "" };

/**
 * The window from the oldest to the newest event on any node that answers, and whether all did.
 * @param {AbortSignal} signal
 * @param {boolean} waitsForNodes
 */
export async function findLogRange(signal, waitsForNodes) {
  const parameters = { timeout: waitsForNodes ? "" : RANGE_TIMEOUT };
  const { node: nodes = [], summary } = await runQuery("status", parameters, signal);
  const times = nodes.flatMap((node) => [node.oldest_time ?? [], node.newest_time ?? []].flat()).sort();
  if (times.length === 0) return undefined;
  const until = addMilliseconds(times[times.length - 1], 1000);
  return { since: times[0], until, isComplete: summary.status === "complete" };
}

/** @param {NodeStatus} node */
function listProblems(node) {
  return node.reachable ? (node.problems ?? []) : [node.reason ?? "unreachable"];
}

/** @param {AbortSignal} signal */
export async function showFleet(signal) {
  const [status, { query: queries = [] }] = await Promise.all([
    runQuery("status", DEFAULT_STALL_TIMEOUT, signal),
    runQuery("queries", DEFAULT_STALL_TIMEOUT, signal),
  ]);
  if (status.summary.status === "refused") throw new Error(status.summary.reason);
  const coverage = new Map(status.summary.coverage.nodes.map((node) => [node.node, node]));
  const getRank = (/** @type {NodeStatus} */ node) => {
    if (node.reason === "retired") return 3;
    return node.reachable ? (listProblems(node).length > 0 ? 1 : 2) : 0;
  };
  const nodes = (status.node ?? []).toSorted((left, right) => getRank(left) - getRank(right));
  const details = createElement("pre", "notice");
  /** @type {List<NodeStatus>} */
  const list = new List({
    label: "Nodes",
    getKey: (node) => node.node,
    createRow: (node) => createNodeRow(node, node.services ?? coverage.get(node.node)?.services ?? []),
    select: (node) => details.replaceChildren(listProblems(node).join("\n")),
  });
  const problemCount = nodes.filter((node) => getRank(node) < 2).length;
  getElement("fleet").replaceChildren(
    createElement(
      "header",
      "",
      createElement("strong", "", formatQuantity(nodes.length, "node")),
      `${formatCount(problemCount)} with problems`,
    ),
    ...queries
      .filter((query) => !["status", "queries"].includes(query.text))
      .map((query) => createQueryRow(query, signal)),
    createElement("div", "row node muted", ...COLUMNS.map((name) => createElement("span", "", name))),
    list.element,
    details,
  );
  list.setItems(nodes);
}

/**
 * @param {NodeStatus} node
 * @param {string[]} services
 */
function createNodeRow(node, services) {
  const problems = listProblems(node).join("; ");
  const range =
    node.oldest_time && node.newest_time
      ? `${formatTime(node.oldest_time)} to ${formatTime(node.newest_time)}`
      : "";
  const cells = [
    services.join(", "),
    node.reachable ? formatBytes(node.index_lag_bytes ?? 0) : "",
    range,
    formatMilliseconds(node.clock_offset_ms ?? null),
  ];
  return createElement(
    "div",
    "row node",
    createElement("strong", "", node.node),
    createElement("span", problems ? "level-error" : "certain", problems || "ok"),
    ...cells.map((cell) => createElement("span", "", cell)),
  );
}

/**
 * @param {RunningQuery} query
 * @param {AbortSignal} signal
 */
function createQueryRow({ query_id, user, started, text }, signal) {
  const cancelQuery = async () => {
    await (await callApi("cancel", { query: query_id }, { method: "POST", signal })).text();
    await showFleet(signal);
  };
  const description = createElement("span", "text", `${user} since ${formatTime(started)}: ${text}`);
  return createElement("div", "row running", description, createButton("Cancel", cancelQuery));
}

// The fleet screen: each node's health, problems first, and the running queries.

import { callApi, runQuery } from "./api.js";
import { createButton, createElement, getElement, refreshWhileVisible, showError } from "./dom.js";
import {
  addMilliseconds,
  formatBytes,
  formatCount,
  formatMilliseconds,
  formatQuantity,
  formatTime,
} from "./format.js";
import { List } from "./list.js";
import { quoteValue } from "./query-text.js";
import { describeWait, listNodes } from "./summary.js";

/** @import { NodeStatus, Progress, RunningQuery, Summary } from "./records" */

const COLUMNS = ["node", "health", "services", "index lag", "logs (UTC)", "clock"];
const RANGE_TIMEOUT = "2s";
/** A filter with more names may not fit in a URL. */
const MAX_FILTER_NODE_COUNT = 500;
/** The screen is there to name the silent nodes. */
const DEFAULT_STALL_TIMEOUT = { "stall-timeout": "" };

/**
 * The filter for the nodes that a result has searched, by the shorter of two lists. Empty if it excludes none.
 * @param {Summary} summary
 */
function formatSearchedNodes(summary) {
  const excluded = listNodes(summary, "excluded");
  const searched = listNodes(summary, "complete", "partial", "pending", "missing");
  const [operator, names] = searched.length < excluded.length ? ["in", searched] : ["not in", excluded];
  if (names.length === 0 || names.length > MAX_FILTER_NODE_COUNT) return "";
  return `node ${operator} (${names.map(quoteValue).join(",")})`;
}

/**
 * The window from the oldest to the newest event on the searched nodes that answer, and whether all did.
 * @param {Summary} searchSummary
 * @param {AbortSignal} signal
 * @param {boolean} waitsForNodes
 */
export async function findLogRange(searchSummary, signal, waitsForNodes) {
  const parameters = {
    nodes: formatSearchedNodes(searchSummary),
    timeout: waitsForNodes ? "" : RANGE_TIMEOUT,
  };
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

/**
 * Unreachable nodes come first, then those with other problems, and retired ones last.
 * @param {NodeStatus} node
 */
function getRank(node) {
  if (node.reason === "retired") return 3;
  return node.reachable ? (listProblems(node).length > 0 ? 1 : 2) : 0;
}

/**
 * Refreshes the screen while its tab is visible, until `signal` ends it.
 * @param {AbortSignal} signal
 */
export async function showFleet(signal) {
  const [heading, running] = [createElement("div", ""), createElement("div", "")];
  const details = createElement("pre", "notice");
  const state = createElement("span", "notice");
  /** @type {List<NodeStatus>} */
  const list = new List({
    label: "Nodes",
    getKey: (node) => node.node,
    createRow: (node) => createNodeRow(node, node.services ?? []),
    select: ({ node }) => {
      selectedName = node;
      showDetails();
    },
  });
  let selectedName = "";
  const showDetails = () =>
    details.replaceChildren(
      list.items
        .filter(({ node }) => node === selectedName)
        .flatMap(listProblems)
        .join("\n"),
    );
  const columns = createElement(
    "div",
    "row node muted",
    ...COLUMNS.map((name) => createElement("span", "", name)),
  );
  const header = createElement(
    "header",
    "",
    heading,
    createButton("Refresh", () => refreshFleet()),
    state,
  );
  const showProgress = (/** @type {Progress} */ progress) => {
    state.textContent = `Asking: ${describeWait(progress)}`;
  };
  const showScreen = () => {
    header.append(state);
    if (!signal.aborted) getElement("fleet").replaceChildren(header, running, columns, list.element, details);
  };
  const loadFleet = async () => {
    const [{ node: records = [], summary }, { query: queries = [] }] = await Promise.all([
      runQuery("status", DEFAULT_STALL_TIMEOUT, signal, showProgress),
      runQuery("queries", DEFAULT_STALL_TIMEOUT, signal),
    ]);
    if (summary.status === "refused") throw new Error(summary.reason);
    const knownServices = new Map(summary.coverage.nodes.map(({ node, services }) => [node, services]));
    const nodes = records
      .map((node) => ({ ...node, services: node.services ?? knownServices.get(node.node) }))
      .sort((left, right) => getRank(left) - getRank(right));
    const problemCount = nodes.filter((node) => getRank(node) < 2).length;
    heading.replaceChildren(
      createElement("strong", "", formatQuantity(nodes.length, "node")),
      ` · ${formatCount(problemCount)} with problems`,
      createElement("span", "muted", ` · as of ${formatTime(new Date().toISOString())} UTC`),
    );
    running.replaceChildren(
      ...queries
        .filter((query) => !["status", "queries"].includes(query.text))
        .map((query) => createQueryRow(query, refreshFleet, signal)),
    );
    state.replaceChildren();
    if (!signal.aborted) getElement("error").hidden = true;
    if (!header.isConnected) showScreen();
    list.setItems(nodes);
    showDetails();
  };
  const refreshFleet = () =>
    loadFleet().catch((error) => {
      const effect = list.items.length > 0 ? "so this is outdated" : "and is repeated";
      state.replaceChildren(`The refresh failed, ${effect}: ${error.message}`);
      if (signal.aborted || list.items.length > 0) return;
      showError(error);
      if (!header.isConnected) showScreen();
    });
  getElement("fleet").replaceChildren(state);
  await refreshWhileVisible(refreshFleet, signal);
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
 * @param {() => Promise<void>} refreshFleet
 * @param {AbortSignal} signal
 */
function createQueryRow({ query_id, user, started, text }, refreshFleet, signal) {
  const cancelQuery = async () => {
    await (await callApi("cancel", { query: query_id }, { method: "POST", signal })).text();
    await refreshFleet();
  };
  const description = createElement("span", "text", `${user} since ${formatTime(started)}: ${text}`);
  return createElement("div", "row running", description, createButton("Cancel", cancelQuery));
}

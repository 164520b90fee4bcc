// A result's count and coverage.

import { createElement } from "./dom.js";
import { formatCount, formatMilliseconds, formatQuantity, formatShare, formatTime } from "./format.js";
import { createNotice, replaceFlags } from "./notices.js";

/** @import { NodeCoverage, Progress, Summary, TimeRange } from "./records" */

const NAMED_NODE_COUNT = 5;
const NAMED_SERVICE_COUNT = 3;
const UNREAD_REASONS = ["pending", "deadline", "budget", "unreadable", "damaged"];
const LOSS_KINDS = ["failed_nodes", "truncated", "deleted_logs"];

/**
 * @param {Summary} summary
 * @param {string} noun What the query counts, in the singular.
 * @param {string} [order] The adjective for the listed results, if they are those that the query counts.
 */
export function createSummary({ status, count, returned, first_seen, notices, stats, query }, noun, order) {
  const scope = count.estimate && status === "complete" ? " in the sample" : " in the covered logs";
  const total = `${formatQuantity(count.total, noun)}${count.exact ? "" : scope}`;
  const facts = [
    count.estimate && `an estimated ${formatCount(count.estimate.value)} in the whole window`,
    count.possible > 0 && `${formatCount(count.certain)} certain, ${formatCount(count.possible)} possible`,
    order && returned < count.total && `showing the ${order} ${formatCount(returned)}`,
    first_seen &&
      `first in ${query.since ? "this window" : "the retained logs"} at ${formatTime(first_seen)}`,
    formatMilliseconds(stats.elapsed_ms),
  ];
  return [
    createElement("strong", "", total),
    createElement("span", "muted", ` · ${facts.filter(Boolean).join(" · ")}`),
    ...notices.map(createNotice),
  ];
}

/**
 * One line if the result is complete, and a banner if it is not. Both open into the list of gaps.
 * @param {Summary} summary
 * @param {string} [logStart] Stands for the start of a window that has no lower bound.
 */
export function createCoverage({ status, final, reason, query, coverage, groups }, logStart) {
  const since = query.since ? coverage.since : logStart;
  const searched = coverage.nodes.filter((node) => !["excluded", "terminated"].includes(node.status));
  const terminated = coverage.nodes.filter((node) => node.status === "terminated");
  const incomplete = listFailedNodes(coverage.nodes);
  const names = incomplete.slice(0, NAMED_NODE_COUNT).map(describeState);
  const hasShortLogs = searched.some((node) => node.gaps.some((gap) => gap.reason === "before_oldest_log"));
  const nodeCounts = `${formatCount(searched.length - incomplete.length)}/${formatCount(searched.length)} nodes`;
  const facts = [
    `${final ? status.toUpperCase() : "SO FAR"} ${nodeCounts}`,
    reason && replaceFlags(reason),
    names.join(", "),
    incomplete.length > names.length && `+${formatCount(incomplete.length - names.length)} more`,
    `${since ? formatTime(since) : "all logs up"} to ${formatTime(coverage.until)} UTC`,
    groups && `only the groups ${groups.join(", ")}`,
    terminated.length > 0 && `${formatCount(terminated.length)} terminated`,
    describeDeletedLogs([...searched, ...terminated]),
    hasShortLogs && "some logs start later",
  ];
  const heading = createElement("summary", "", facts.filter(Boolean).join(" · "));
  const finalState = status === "complete" ? "" : "incomplete";
  const details = createElement("details", `coverage ${final ? finalState : "pending"}`, heading);
  const listNodes = () => {
    const nodes = [...incomplete, ...searched.filter((node) => node.status === "complete"), ...terminated];
    details.append(createElement("pre", "", nodes.map(describeNode).join("\n")));
  };
  details.addEventListener("toggle", listNodes, { once: true });
  return details;
}

/**
 * The final form of the last revision of a query that has ended early.
 * @param {Summary} summary
 * @param {string} reason Why the pending nodes are missing.
 * @returns {Summary}
 */
export function finishSummary(summary, reason) {
  const nodes = summary.coverage.nodes.map(
    (node) =>
      /** @type {NodeCoverage} */ (node.status === "pending" ? { ...node, status: "missing", reason } : node),
  );
  const status = summary.status === "complete" ? "partial" : summary.status;
  return { ...summary, final: true, status, coverage: { ...summary.coverage, nodes } };
}

/**
 * Whether the result lacks logs that its user may read, so that any of its figures may be wrong.
 * @param {Summary} summary
 */
export function hasLoss({ status, caveats = [] }) {
  return status !== "complete" || caveats.some(({ kind }) => LOSS_KINDS.includes(kind));
}

/**
 * The time of the `deleted` gaps, which need not make their nodes partial. Empty if there is none.
 * @param {NodeCoverage[]} nodes
 */
function describeDeletedLogs(nodes) {
  const gaps = nodes.flatMap((node) => node.gaps).filter(({ reason }) => reason === "deleted");
  const times = gaps.flatMap(({ from, to }) => [from, to]).sort();
  if (times.length === 0) return "";
  return `lines between ${formatTime(times[0])} and ${formatTime(times[times.length - 1])} were deleted`;
}

/**
 * What a result that stands beside the main one lacks, and its notices. Empty if there is nothing to say.
 * @param {Summary} summary
 * @param {string[]} [shownNotices] The notices that the page already has.
 * @param {boolean} [isWaiting] The pending nodes will still be added.
 */
export function createCoverageNote(summary, shownNotices = [], isWaiting = false) {
  const { status, reason, coverage, notices } = summary;
  const failed = listFailedNodes(coverage.nodes).map(({ node }) => node);
  const pending = isWaiting ? listNodes(summary, "pending") : [];
  const facts = [status.toUpperCase(), reason, failed.length > 0 && `not covered: ${formatNodes(failed)}`];
  const texts = notices.filter((notice) => !shownNotices.includes(notice));
  if (status !== "complete") texts.unshift(facts.filter(Boolean).join(" · "));
  const lines = texts.map((text) => createElement("div", "", replaceFlags(text)));
  if (pending.length > 0)
    lines[0]?.append(createElement("span", "waiting", ` · waiting for ${formatNodes(pending)}`));
  return lines.length > 0 ? createElement("div", "notice", ...lines) : "";
}

/** @param {string[]} names */
export function formatNodes(names) {
  const rest = names.length > NAMED_NODE_COUNT ? `+${formatCount(names.length - NAMED_NODE_COUNT)} more` : [];
  return [names.slice(0, NAMED_NODE_COUNT), rest].flat().join(", ");
}

/** @param {Progress} progress */
export function describeWait({ finished_node_count, node_count, waiting_for }) {
  const counts = `${formatCount(finished_node_count)}/${formatCount(node_count)} nodes`;
  return waiting_for.length > 0 ? `${counts}, waiting for ${waiting_for.join(", ")}` : counts;
}

/**
 * The names of the nodes that have one of `statuses`.
 * @param {Summary} summary
 * @param {...NodeCoverage["status"]} statuses
 */
export function listNodes({ coverage }, ...statuses) {
  return coverage.nodes.flatMap(({ node, status }) => (statuses.includes(status) ? node : []));
}

/**
 * The times within the window at which logs start, oldest first.
 * @param {Summary} summary
 */
export function listLogStarts({ coverage }) {
  const gaps = coverage.nodes.flatMap((node) => node.gaps);
  return gaps.flatMap(({ reason, to }) => (reason === "before_oldest_log" ? to : [])).sort();
}

/**
 * Whether the searched part of some log begins within `tolerance` milliseconds of `time`, after a part that was not read.
 * @param {Summary} summary
 * @param {string} time
 * @param {number} tolerance
 */
export function isNearGapEnd({ coverage }, time, tolerance) {
  const gaps = coverage.nodes.flatMap((node) => node.gaps);
  return gaps.some(
    ({ reason, to }) =>
      UNREAD_REASONS.includes(reason) && Math.abs(Date.parse(to) - Date.parse(time)) <= tolerance,
  );
}

/**
 * The time within the window at which half of the searched nodes have started their first late log, if they do.
 * @param {Summary} summary
 * @returns {string | undefined}
 */
export function findMedianLogStart(summary) {
  const nodes = summary.coverage.nodes.filter(({ status }) => ["complete", "partial"].includes(status));
  const starts = nodes.map(
    (node) => listLogStarts({ ...summary, coverage: { ...summary.coverage, nodes: [node] } })[0] ?? "",
  );
  return starts.sort()[Math.floor((starts.length - 1) / 2)] || undefined;
}

/**
 * The newest failure first, and retired nodes last.
 * @param {NodeCoverage[]} nodes
 */
function listFailedNodes(nodes) {
  const getRank = (/** @type {NodeCoverage} */ { reason, last_seen }) =>
    reason === "retired" ? 0 : Date.parse(last_seen ?? "") || Number.MAX_SAFE_INTEGER;
  const failed = nodes.filter((node) => !["complete", "excluded", "terminated"].includes(node.status));
  return failed.sort((left, right) => getRank(right) - getRank(left));
}

/** @param {TimeRange[]} ranges */
function sumLengths(ranges) {
  return ranges.reduce((sum, { from, to }) => sum + Date.parse(to) - Date.parse(from), 0);
}

/**
 * `pricing-2 pending (40% searched; pricing)`.
 * @param {NodeCoverage} node
 */
function describeState({ node, status, reason, ranges, gaps, last_seen, services = [] }) {
  const lastSeen = last_seen && `last seen ${formatTime(last_seen)}`;
  const share = sumLengths(ranges) / (sumLengths([...ranges, ...gaps]) || 1);
  const cause = status === "pending" ? `${formatShare(share)} searched` : (reason ?? gaps[0]?.reason);
  const serviceNames = services.slice(0, NAMED_SERVICE_COUNT).join(", ");
  return `${node} ${status} (${[cause, serviceNames, lastSeen].filter(Boolean).join("; ")})`;
}

/** @param {NodeCoverage} node */
function describeNode({ node, status, gaps, services = [] }) {
  const descriptions = gaps.map(({ from, to, reason, path, detail }) =>
    [`${formatTime(from)} to ${formatTime(to)}`, reason, path, detail].filter(Boolean).join(" "),
  );
  return `${node.padEnd(24)} ${status.padEnd(9)} ${[...descriptions, ...services].join("; ")}`;
}

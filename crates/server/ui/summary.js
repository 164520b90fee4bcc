// A result's count and coverage.

import { createElement } from "./dom.js";
import { formatCount, formatMilliseconds, formatTime } from "./format.js";

/** @import { NodeCoverage, Summary } from "./records" */

const NAMED_NODE_COUNT = 5;

/**
 * @param {Summary} summary
 * @param {string} noun What the query counts, in the singular.
 */
export function createSummary({ count, returned, first_seen, notices, stats }, noun) {
  const total = `${count.exact ? "" : "about "}${formatCount(count.total)} ${noun}${count.total === 1 ? "" : "s"}`;
  const facts = [
    count.possible > 0 && `${formatCount(count.certain)} certain, ${formatCount(count.possible)} possible`,
    returned < count.total && `showing the newest ${formatCount(returned)}`,
    first_seen && `first seen ${formatTime(first_seen)}`,
    formatMilliseconds(stats.elapsed_ms),
  ];
  return [
    createElement("strong", "", total),
    createElement("span", "muted", ` · ${facts.filter(Boolean).join(" · ")}`),
    ...notices.map((notice) => createElement("div", "notice", notice)),
  ];
}

/**
 * One line if the result is complete, and a red banner if it is not. Both open into the list of gaps.
 * @param {Summary} summary
 */
export function createCoverage({ status, reason, coverage }) {
  const searched = coverage.nodes.filter((node) => node.status !== "excluded");
  const incomplete = searched.filter((node) => node.status !== "complete");
  const names = incomplete
    .slice(0, NAMED_NODE_COUNT)
    .map((node) => `${node.node} ${node.status} (${node.reason ?? node.gaps[0]?.reason})`);
  const hasShortLogs = searched.some((node) => node.gaps.some((gap) => gap.reason === "before_oldest_log"));
  const facts = [
    `${status.toUpperCase()} ${formatCount(searched.length - incomplete.length)}/${formatCount(searched.length)} nodes`,
    reason,
    names.join(", "),
    incomplete.length > names.length && `+${formatCount(incomplete.length - names.length)} more`,
    `${formatTime(coverage.since)} to ${formatTime(coverage.until)} UTC`,
    hasShortLogs && "some logs start later",
  ];
  const heading = createElement("summary", "", facts.filter(Boolean).join(" · "));
  const details = createElement(
    "details",
    status === "complete" ? "coverage" : "coverage incomplete",
    heading,
  );
  const listNodes = () => {
    const nodes = [...incomplete, ...searched.filter((node) => node.status === "complete")];
    details.append(createElement("pre", "", nodes.map(describeNode).join("\n")));
  };
  details.addEventListener("toggle", listNodes, { once: true });
  return details;
}

/** @param {NodeCoverage} node */
function describeNode({ node, status, gaps }) {
  const descriptions = gaps.map(({ from, to, reason, path, detail }) =>
    [`${formatTime(from)} to ${formatTime(to)}`, reason, path, detail].filter(Boolean).join(" "),
  );
  return `${node.padEnd(24)} ${status.padEnd(9)} ${descriptions.join("; ")}`;
}

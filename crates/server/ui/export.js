// Saves all results of a query as NDJSON, which `insitu show` reads.

import { downloadResult } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { formatQuantity } from "./format.js";
import { createCoverage } from "./summary.js";

/** @import { Summary } from "./records" */
/** @import { Parameters } from "./url.js" */

const INITIAL_TAIL_BYTES = 65_536;

/**
 * @param {Blob} file
 * @returns {Promise<Summary>}
 */
async function readSummary(file) {
  for (let length = INITIAL_TAIL_BYTES; ; length *= 2) {
    const tail = await file.slice(-length).text();
    const start = tail.lastIndexOf("\n", tail.length - 2) + 1;
    if (start === 0 && length < file.size) continue;
    const record = tail.endsWith("\n") ? JSON.parse(tail.slice(start)) : {};
    if (record.type === "summary" && record.status !== "refused") return record;
    throw new Error(record.error ?? record.reason ?? "The result ended before its summary.");
  }
}

/**
 * An export is a query of its own, so it shows its own count, coverage and notices.
 * @param {string} command
 * @param {Parameters} query
 * @param {string} noun What the query counts, in the singular.
 * @param {AbortSignal} signal
 */
export async function exportResult(command, query, noun, signal) {
  const output = getElement("export");
  output.replaceChildren(createElement("div", "muted", "Exporting"));
  try {
    const file = await downloadResult(command, { ...query, limit: "all" }, signal);
    const summary = await readSummary(file);
    const download = summary.status === "complete" ? "insitu.ndjson" : `insitu-${summary.status}.ndjson`;
    const link = Object.assign(createElement("a", ""), { href: URL.createObjectURL(file), download });
    link.click();
    URL.revokeObjectURL(link.href);
    const coverage = createCoverage(summary);
    coverage.firstElementChild?.prepend(
      `Exported ${formatQuantity(summary.returned, noun)} to ${download}: `,
    );
    output.replaceChildren(
      coverage,
      ...summary.notices.map((notice) => createElement("div", "notice", notice)),
    );
  } catch (error) {
    if (signal.aborted) return;
    const text = `The export failed, and saved nothing: ${/** @type {Error} */ (error).message}`;
    output.replaceChildren(createElement("div", "coverage incomplete failure", text));
  }
}

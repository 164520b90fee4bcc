// Saves all results of a query as NDJSON, which `insitu show` and `--from` read, or as CSV.

import { downloadResult } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { formatQuantity } from "./format.js";
import { createNotice, replaceFlags } from "./notices.js";
import { createCoverage } from "./summary.js";

/** @import { Summary } from "./records" */
/** @import { Parameters } from "./url.js" */

const INITIAL_TAIL_BYTES = 65_536;
/** The kinds of `Insitu-Caveats` that no other header states. @type {Record<string, string | undefined>} */
const CAVEAT_TEXTS = {
  deleted_logs: "some logs of this time were deleted",
  estimate: "the figures are estimated",
  inexact_count: "the figures are not exact",
  access_groups: "only your access groups",
};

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
 * Returns the file's name, which has the status unless that is `complete`.
 * @param {Blob} file
 * @param {string} status
 * @param {string} extension
 */
function saveFile(file, status, extension) {
  const download = `insitu${status === "complete" ? "" : `-${status}`}.${extension}`;
  const link = Object.assign(createElement("a", ""), { href: URL.createObjectURL(file), download });
  link.click();
  URL.revokeObjectURL(link.href);
  return download;
}

/**
 * An export is a query of its own, so it shows its own coverage, or why it failed. It outlasts a new search.
 * @param {() => Promise<Node[]>} saveResult Returns the report.
 */
async function showExport(saveResult) {
  clearFinishedExports();
  const output = createElement("div", "", createElement("div", "muted", "Exporting"));
  output.ariaBusy = "true";
  getElement("export").append(output);
  // A link loads the page again, which would end the export.
  const confirmUnload = (/** @type {Event} */ event) => event.preventDefault();
  addEventListener("beforeunload", confirmUnload);
  try {
    output.replaceChildren(...(await saveResult()));
  } catch (error) {
    const text = `The export failed, and saved nothing: ${/** @type {Error} */ (error).message}`;
    output.replaceChildren(createElement("div", "coverage incomplete failure", text));
  }
  removeEventListener("beforeunload", confirmUnload);
  output.ariaBusy = null;
}

export function clearFinishedExports() {
  for (const report of getElement("export").querySelectorAll(":scope > :not([aria-busy])")) report.remove();
}

/**
 * @param {string} command
 * @param {Parameters} query
 * @param {string} noun What the query counts, in the singular.
 */
export function exportResult(command, query, noun) {
  return showExport(async () => {
    const { file } = await downloadResult(command, { ...query, limit: "all" });
    const summary = await readSummary(file);
    const name = saveFile(file, summary.status, "ndjson");
    const coverage = createCoverage(summary);
    coverage.firstElementChild?.prepend(`Exported ${formatQuantity(summary.returned, noun)} to ${name}: `);
    return [coverage, ...summary.notices.map(createNotice)];
  });
}

/**
 * CSV has no summary, so the response's headers give the status.
 * @param {string} command
 * @param {Parameters} query
 */
export function exportTable(command, query) {
  return showExport(async () => {
    const { file, headers } = await downloadResult(command, { ...query, output: "csv" });
    const status = headers.get("Insitu-Status") ?? "unknown";
    const missingNodes = headers.get("Insitu-Missing-Nodes");
    // Without a byte order mark, spreadsheets guess another encoding. `text` drops one that is there.
    const hasMark = file.size >= 3 && (await file.slice(0, 3).text()) === "";
    const name = saveFile(new Blob([hasMark ? "" : "\ufeff", file], { type: file.type }), status, "csv");
    const returnedCount = Number(headers.get("Insitu-Returned"));
    const facts = [
      `Exported ${returnedCount > 0 ? `${formatQuantity(returnedCount, "result")} ` : ""}to ${name}: ${status.toUpperCase()}`,
      replaceFlags(headers.get("Insitu-Reason") ?? ""),
      missingNodes && `not covered: ${missingNodes}`,
      ...(headers.get("Insitu-Caveats") ?? "").split(",").map((kind) => CAVEAT_TEXTS[kind]),
    ];
    const text = facts.filter(Boolean).join(" · ");
    return [createElement("div", status === "complete" ? "certain" : "coverage incomplete failure", text)];
  });
}

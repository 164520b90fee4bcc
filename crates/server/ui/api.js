// Calls the HTTP API with the token that `insitu serve` printed.

/** @import { Progress, Result, ResultRecord } from "./records" */

const TOKEN_KEY = "insitu-token";

/** Moves the token from the URL's fragment to this origin's storage, so that the URL can be shared. */
export function storeToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    localStorage.setItem(TOKEN_KEY, token);
    history.replaceState(null, "", location.pathname + location.search);
  }
}

/**
 * @param {string} command
 * @param {Record<string, string>} parameters Empty values are left out.
 * @param {AbortSignal} signal
 * @param {(progress: Progress) => void} [showProgress]
 * @returns {Promise<Result>}
 */
export async function runQuery(command, parameters, signal, showProgress) {
  const search = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
  search.set("readable", "true");
  const headers = { Authorization: `Bearer ${localStorage.getItem(TOKEN_KEY)}` };
  const response = await fetch(`api/v1/${command}?${search}`, { headers, signal });
  if (!response.ok || !response.body) {
    throw new Error((await response.json()).error);
  }
  /** @type {Omit<Result, "summary">} */
  const result = { lines: [], traces: [], rows: [] };
  for await (const record of readRecords(response.body)) {
    if (record.type === "summary") return { ...result, summary: record };
    if (record.type === "line") result.lines.push(record);
    if (record.type === "trace") result.traces.push(record);
    if (record.type === "row") result.rows.push(record);
    if (record.type === "progress") showProgress?.(record);
  }
  throw new Error("The result ended before its summary.");
}

/**
 * @param {ReadableStream<Uint8Array<ArrayBuffer>>} body
 * @returns {AsyncGenerator<ResultRecord>}
 */
async function* readRecords(body) {
  const reader = body.pipeThrough(new TextDecoderStream()).getReader();
  let partialLine = "";
  for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
    const lines = chunk.value.split("\n");
    lines[0] = partialLine + lines[0];
    partialLine = lines.pop() ?? "";
    for (const line of lines) {
      const record = JSON.parse(line);
      if (record.type === "error") throw new Error(record.error);
      yield record;
    }
  }
}

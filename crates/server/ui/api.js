// Calls the HTTP API with the token that `insitu serve` printed, or within the session of a sign-in.

import { recordAnswer, waitForAnswer } from "./connection.js";
import { replaceFlags } from "./notices.js";
import { encodeParameters } from "./url.js";

/** @import { Field, Line, Progress, Result, ResultRecord, Trace } from "./records" */
/** @import { Parameters } from "./url.js" */

const TOKEN_KEY = "insitu-token";
/** A node that returns within this time is filled in. */
const STALL_TIMEOUT = "30s";
/** The options that only some commands take, with those commands. */
const TRACE_OPTIONS = {
  certain: ["traces"],
  group: ["traces", "graph", "compare"],
  ...Object.fromEntries(
    ["key", "link", "no-link"].map((name) => [name, ["traces", "trace", "graph", "compare"]]),
  ),
};
const SERVER_STOPPED =
  "The server does not answer. Check that `insitu serve` is still running, then search again.";

let hasUnsentInput = false;

/** @param {boolean} value Whether the form has input that the page's URL lacks. */
export function setUnsentInput(value) {
  hasUnsentInput = value;
}

/** Moves the token from the URL's fragment to this origin's storage, so that the URL can be shared. */
export function storeToken() {
  const token = new URLSearchParams(location.hash.slice(1)).get("token");
  if (token) {
    localStorage.setItem(TOKEN_KEY, token);
    history.replaceState(null, "", location.pathname + location.search);
  }
}

/** Keeps a token from before sign-in was set up from taking over once the session ends. */
export function removeToken() {
  localStorage.removeItem(TOKEN_KEY);
}

export async function signOut() {
  const response = await fetch("auth/sign-out", { method: "POST" }).catch(explainNetworkError);
  location.assign((await response.json()).url);
}

/**
 * `fetch` and its body report every network failure as a `TypeError`.
 * @param {Error} error
 * @returns {never}
 */
function explainNetworkError(error) {
  throw error instanceof TypeError ? new DOMException(SERVER_STOPPED, "NetworkError") : error;
}

/**
 * @param {string} command
 * @param {Parameters} parameters Empty values are left out.
 * @param {RequestInit} options
 * @param {boolean} [mayReload] Whether the end of the session may load the page again, which would discard the error.
 */
export async function callApi(command, parameters, options, mayReload = true) {
  const search = encodeParameters(parameters);
  for (const [name, commands] of Object.entries(TRACE_OPTIONS))
    if (!commands.includes(command)) search.delete(name);
  search.set("timezone", "UTC");
  const headers = { Authorization: `Bearer ${localStorage.getItem(TOKEN_KEY)}` };
  const response = await waitForAnswer(fetch(`api/v1/${command}?${search}`, { ...options, headers })).catch(
    explainNetworkError,
  );
  if (response.ok) {
    recordAnswer();
    return response;
  }
  if (response.headers.has("Insitu-Sign-In")) {
    // The server answers the page's URL with a sign-in, which returns to it. That would lose a query that is being typed.
    if (mayReload && !hasUnsentInput) location.reload();
    throw new Error("The session has ended. The next search signs you in again.");
  }
  // Any other body comes from a proxy in front of the server.
  const isJson = response.headers.get("Content-Type") === "application/json";
  if (!isJson) throw new DOMException(SERVER_STOPPED, "NetworkError");
  throw new Error(replaceFlags((await response.json()).error));
}

/**
 * @param {string} endpoint
 * @param {AbortSignal} signal
 */
export async function fetchJson(endpoint, signal) {
  return (await callApi(endpoint, {}, { signal })).json();
}

/**
 * @param {string} command
 * @param {Parameters} parameters An empty `stall-timeout` is the coordinator's.
 * @param {AbortSignal} [signal]
 * @param {boolean} [mayReload]
 */
function startQuery(command, parameters, signal, mayReload) {
  return callApi(command, { "stall-timeout": STALL_TIMEOUT, ...parameters }, { signal }, mayReload);
}

/**
 * A command's whole output, and the response's headers.
 * @param {string} command
 * @param {Parameters} parameters
 */
export async function downloadResult(command, parameters) {
  const response = await startQuery(command, parameters, undefined, false);
  return { file: await waitForAnswer(response.blob()).catch(explainNetworkError), headers: response.headers };
}

/**
 * The records of a command, in the batches in which they arrive.
 * @param {string} command
 * @param {Parameters} parameters
 * @param {AbortSignal} signal
 * @returns {AsyncGenerator<ResultRecord[]>}
 */
export async function* streamRecords(command, parameters, signal) {
  const { body } = await startQuery(command, { ...parameters, readable: "true" }, signal);
  const reader = /** @type {NonNullable<typeof body>} */ (body)
    .pipeThrough(new TextDecoderStream())
    .getReader();
  let partialLine = "";
  try {
    for (;;) {
      const chunk = await waitForAnswer(reader.read()).catch(explainNetworkError);
      if (chunk.done) return;
      recordAnswer();
      const lines = chunk.value.split("\n");
      lines[0] = partialLine + lines[0];
      partialLine = lines.pop() ?? "";
      const records = lines.map((line) => JSON.parse(line));
      yield records.filter((record) => record.type !== "error");
      if (records.at(-1)?.type === "error") {
        // If the session has ended during the query, this starts a new one.
        await fetchJson("source", signal);
        throw new Error(records.at(-1).error);
      }
    }
  } finally {
    // Ends the query if the caller needs no further records. A failed stream rejects with the error that was thrown above.
    reader.cancel().catch(() => {});
  }
}

/**
 * Puts the events whose text an earlier trace of the revision has into each trace that refers to them.
 * @param {Trace[]} traces
 */
function restoreSharedEvents(traces) {
  if (!traces.some((trace) => trace.shared_events?.length)) return;
  const lines = new Map(traces.flatMap((trace) => trace.events.map((event) => [event.id, event])));
  for (const { events, shared_events = [] } of traces) {
    for (const { index, ...shared } of shared_events) {
      events.splice(index, 0, { .../** @type {Line} */ (lines.get(shared.id)), ...shared });
    }
  }
}

/**
 * Each revision of a command's result. The last is final.
 * @param {string} command
 * @param {Parameters} parameters
 * @param {AbortSignal} signal
 * @param {(progress: Progress) => void} [showProgress]
 * @returns {AsyncGenerator<Result>}
 */
export async function* streamRevisions(command, parameters, signal, showProgress) {
  /** @type {ResultRecord[]} */
  let records = [];
  for await (const batch of streamRecords(command, parameters, signal)) {
    for (const record of batch) {
      if (record.type === "progress") showProgress?.(record);
      else if (record.type !== "summary") records.push(record);
      else {
        signal.throwIfAborted();
        restoreSharedEvents(records.filter((other) => other.type === "trace"));
        yield/** @type {Result} */ ({ ...Object.groupBy(records, ({ type }) => type), summary: record });
        if (record.final) return;
        records = [];
      }
    }
  }
  throw new Error("The result ended before its summary.");
}

/**
 * The final result of a command.
 * @param {string} command
 * @param {Parameters} parameters
 * @param {AbortSignal} signal
 * @param {(progress: Progress) => void} [showProgress]
 */
export async function runQuery(command, parameters, signal, showProgress) {
  return (await Array.fromAsync(streamRevisions(command, parameters, signal, showProgress)))[0];
}

/**
 * An event's values by name, unescaped.
 * @param {string} text
 * @param {AbortSignal} signal
 * @returns {Promise<Field[]>}
 */
export async function decodeFields(text, signal) {
  const response = await callApi("decode", {}, { method: "POST", body: text, signal });
  return response.json();
}

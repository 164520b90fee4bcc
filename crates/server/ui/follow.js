// Shows a search's new lines as they are written, newest first.

import { runQuery, streamRecords } from "./api.js";
import { createButton, createElement, getElement } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";
import { createNotice } from "./notices.js";
import { createCoverage } from "./summary.js";
import { navigate, readUrl } from "./url.js";

/** @import { List } from "./list.js" */
/** @import { Line } from "./records" */
/** @import { Parameters } from "./url.js" */

const DEFAULT_LIMIT = 100;
const MAX_FOLLOWED_LINES = 10_000;
const MAX_LIVE_NOTICES = 10;
/** Over HTTP/1.1, all tabs of a browser share six connections, and each follower holds one. */
const MAX_FOLLOWER_COUNT = 4;

/**
 * Runs `follow` once fewer than `MAX_FOLLOWER_COUNT` other tabs do.
 * @param {() => Promise<void>} follow
 * @param {AbortSignal} signal
 */
async function runWithConnection(follow, signal) {
  const [page] = /** @type {PerformanceResourceTiming[]} */ (performance.getEntriesByType("navigation"));
  if (!isSecureContext || !page.nextHopProtocol.startsWith("http/1")) return follow();
  getElement("progress").textContent =
    `Waiting: a browser follows in at most ${MAX_FOLLOWER_COUNT} tabs at a time`;
  const waiting = new AbortController();
  const options = { signal: AbortSignal.any([signal, waiting.signal]) };
  await new Promise((resolve, reject) => {
    for (let index = 0; index < MAX_FOLLOWER_COUNT; index++) {
      const useLock = () => {
        if (waiting.signal.aborted) return;
        waiting.abort();
        return follow().then(resolve, reject);
      };
      navigator.locks
        .request(`follower-${index}`, options, useLock)
        .catch((error) => waiting.signal.aborted || reject(error));
    }
  });
}

/**
 * @param {List<Line>} list
 * @param {Parameters} query
 * @param {AbortSignal} signal
 */
async function showNewLines(list, query, signal) {
  const [skippedNote, droppedNote] = [createElement("div", "notice"), createElement("div", "notice")];
  const liveNotes = createElement("div", "");
  getElement("summary").replaceChildren(skippedNote, droppedNote, liveNotes);
  getElement("progress").textContent = "Following";
  const limit = Number(query.limit ?? DEFAULT_LIMIT);
  const { summary } = await runQuery("search", { ...query, limit: "0", "stall-timeout": "" }, signal);
  const { total, exact } = summary.count;
  const lines = `${exact ? "" : "at least "}${formatQuantity(total, "line")}`;
  if (total > limit) skippedNote.append(`The list starts with the newest ${formatCount(limit)} of ${lines}.`);
  else if (!exact)
    skippedNote.append(`The list starts with at most the newest ${formatQuantity(limit, "line")}.`);
  skippedNote.after(...summary.notices.map(createNotice));
  let droppedCount = 0;
  // A follower reports a silent node and catches up with it later, so it need not hold back the other nodes' lines.
  const parameters = { ...query, follow: "true", "stall-timeout": "" };
  for await (const batch of streamRecords("search", parameters, signal)) {
    const lines = batch.filter((record) => record.type === "line");
    if (lines.length > 0) {
      const items = [...lines.reverse(), ...list.items];
      droppedCount += items.splice(MAX_FOLLOWED_LINES).length;
      list.setItems(items);
    }
    if (droppedCount > 0) {
      droppedNote.textContent = `The list holds ${formatCount(MAX_FOLLOWED_LINES)} lines, and has dropped ${formatCount(droppedCount)} earlier ones.`;
    }
    const notices = batch.flatMap((record) => (record.type === "progress" && record.notices) || []);
    liveNotes.append(...notices.map(createNotice));
    while (liveNotes.childElementCount > MAX_LIVE_NOTICES) liveNotes.firstElementChild?.remove();
    const missing = batch.findLast((record) => record.type === "progress")?.waiting_for;
    if (missing) getElement("progress").textContent = ["Following", ...missing].join(", without ");
    const summary = batch.find((record) => record.type === "summary");
    if (summary) getElement("coverage").replaceChildren(createCoverage(summary));
  }
}

/**
 * @param {List<Line>} list
 * @param {Parameters} query
 * @param {AbortSignal} signal
 */
export async function followLines(list, query, signal) {
  const stop = () => navigate({ ...readUrl(), follow: "" });
  getElement("actions").replaceChildren(createButton("Stop following", stop));
  try {
    await runWithConnection(() => showNewLines(list, query, signal), signal);
  } finally {
    if (!signal.aborted) {
      const restart = () => navigate(readUrl(), "replaceState");
      getElement("progress").textContent = "Stopped: new lines no longer appear";
      getElement("actions").replaceChildren(createButton("Follow again", restart));
    }
  }
}

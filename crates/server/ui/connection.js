// Notices a server that accepts requests but does not answer them.

import { getElement } from "./dom.js";

const CHECK_INTERVAL_MILLISECONDS = 2000;
const PROBE_TIMEOUT_MILLISECONDS = 5000;

let openRequestCount = 0;
let answerCount = 0;
let isWatching = false;

/** Ends the messages that say that the server does not answer. */
export function recordAnswer() {
  answerCount++;
  getElement("connection").hidden = true;
  const error = getElement("error");
  if (error.dataset.name === "NetworkError") error.hidden = true;
}

/** A query may be silent while it waits for a node, so a request that needs no node tests the server itself. */
async function watchServer() {
  isWatching = true;
  while (openRequestCount > 0 || !getElement("connection").hidden) {
    const previousCount = answerCount;
    await new Promise((resolve) => setTimeout(resolve, CHECK_INTERVAL_MILLISECONDS));
    if (answerCount !== previousCount) continue;
    const signal = AbortSignal.timeout(PROBE_TIMEOUT_MILLISECONDS);
    const response = await fetch("style.css", { method: "HEAD", cache: "no-store", signal }).catch(() => {});
    if (response?.ok) recordAnswer();
    else if (signal.aborted && answerCount === previousCount) getElement("connection").hidden = false;
  }
  isWatching = false;
}

/**
 * Watches the server until `answer` settles.
 * @template Answer
 * @param {Promise<Answer>} answer
 */
export function waitForAnswer(answer) {
  openRequestCount++;
  if (!isWatching) watchServer();
  return answer.finally(() => openRequestCount--);
}

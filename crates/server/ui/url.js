// The page's URL holds the whole query and the selection, so every view can be shared and the back button works.

import { createElement } from "./dom.js";

/** @typedef {Record<string, string>} Parameters */

/** What a new query or window no longer has. */
export const NO_SELECTION = { trace: "", line: "", time: "", limit: "", around: "" };

/** @returns {Parameters} */
export function readUrl() {
  return Object.fromEntries(new URLSearchParams(location.search));
}

/** @param {Parameters} parameters */
export function formatUrl(parameters) {
  return `?${new URLSearchParams(Object.entries(parameters).filter(([, value]) => value))}`;
}

/**
 * Shows the page for `parameters`.
 * @param {Parameters} parameters
 * @param {"pushState" | "replaceState"} [method]
 */
export function navigate(parameters, method = "pushState") {
  history[method](null, "", formatUrl(parameters));
  dispatchEvent(new PopStateEvent("popstate"));
}

/**
 * Records a change that the page already shows.
 * @param {Parameters} changes
 */
export function updateUrl(changes) {
  history.replaceState(null, "", formatUrl({ ...readUrl(), ...changes }));
}

/**
 * A link to the page for another query.
 * @param {string} text
 * @param {Parameters} parameters
 */
export function createLink(text, parameters) {
  const link = createElement("a", "", text);
  link.href = formatUrl(parameters);
  return link;
}

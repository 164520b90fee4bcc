// The page's URL holds the whole query and the selection, so every view can be shared and the back button works.

import { createElement, getElement } from "./dom.js";

/** @typedef {Record<string, string>} Parameters */

/** What a new query or window no longer has. */
export const NO_SELECTION = {
  trace: "",
  line: "",
  time: "",
  context: "",
  limit: "",
  around: "",
  service: "",
};
/** The parameters in the form's Options, which apply to every query of the page. */
export const OPTION_NAMES = [
  "nodes",
  "extract",
  "lookback",
  "margin",
  "settle",
  "clock-skew",
  "key",
  "link",
  "no-link",
  "certain",
  "group",
];
/** What joins the values of a repeated parameter. @type {Record<string, string | undefined>} */
const SEPARATORS = { by: ",", link: "\n", extract: "\n", group: "\n" };

/**
 * Takes the API's spellings too, as saved queries and the links of alerts have them.
 * @param {Iterable<[string, string]>} pairs
 */
export function decodeParameters(pairs) {
  /** @type {Parameters} */
  const parameters = {};
  for (const [spelling, value] of pairs) {
    const name = spelling.replaceAll("_", "-");
    if (["reverse", "certain", "no-link"].includes(name)) parameters[name] = value === "false" ? "" : "true";
    else
      parameters[name] =
        parameters[name] && SEPARATORS[name] ? parameters[name] + SEPARATORS[name] + value : value;
  }
  return parameters;
}

/** @param {Parameters} parameters Empty values are left out. */
export function encodeParameters(parameters) {
  const pairs = Object.entries(parameters).flatMap(([name, text = ""]) =>
    (SEPARATORS[name] === "\n" ? text.split("\n") : [text]).map((value) => [name, value]),
  );
  return new URLSearchParams(pairs.filter(([, value]) => value));
}

/**
 * @param {Parameters} parameters
 * @returns {Parameters}
 */
export function pickOptions(parameters) {
  return Object.fromEntries(OPTION_NAMES.map((name) => [name, parameters[name]]));
}

/**
 * The page that looks `id` up in the whole retention.
 * @param {string} id
 * @param {Parameters} parameters Those whose options apply.
 * @returns {Parameters}
 */
export function getLookupTarget(id, parameters) {
  return { ...pickOptions(parameters), lookback: "", certain: "", group: "", query: id, command: "trace" };
}

/** @returns {Parameters} */
export function readUrl() {
  return decodeParameters(new URLSearchParams(location.search));
}

/** @param {Parameters} parameters */
export function formatUrl(parameters) {
  return `?${encodeParameters(parameters)}`;
}

/**
 * Shows the page for `parameters`.
 * @param {Parameters} parameters
 * @param {"pushState" | "replaceState"} [method]
 * @param {string} [note] Stands above the result. It is not in the URL, where anyone could write it.
 */
export function navigate(parameters, method = "pushState", note = "") {
  history[method]({ note }, "", formatUrl(parameters));
  dispatchEvent(new PopStateEvent("popstate"));
}

/**
 * Records a change that the page already shows.
 * @param {Parameters} changes
 * @param {object} [state] What a reload keeps, and a shared URL does not.
 */
export function updateUrl(changes, state) {
  history.replaceState({ ...history.state, ...state }, "", formatUrl({ ...readUrl(), ...changes }));
}

/**
 * A link that takes the selection from the page's URL at the moment when it is used.
 * @param {() => Parameters} getWindow
 */
export function createPermalink(getWindow) {
  const link = Object.assign(createElement("a", "", "permalink"), { id: "permalink" });
  const updateLink = () => {
    link.href = formatUrl({ ...readUrl(), ...getWindow() });
  };
  updateLink();
  link.onpointerenter = link.onfocus = updateLink;
  getElement("main").onclick = getElement("main").onkeydown = updateLink;
  return link;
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

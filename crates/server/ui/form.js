// The query form. Each named control is a parameter of the page's URL.

import { addBuilder } from "./builder.js";
import { addCompletion } from "./completion.js";
import { getElement } from "./dom.js";
import { detectCommand } from "./query-text.js";
import { getLookupTarget, NO_SELECTION, navigate, OPTION_NAMES, readUrl } from "./url.js";

/** @import { Parameters } from "./url.js" */

/** The lookback that a zoom or a link has set, rather than the user. */
const DERIVED_LOOKBACK = /^\d+ms$/;

const form = /** @type {HTMLFormElement} */ (getElement("query-form"));
const queryInput = /** @type {HTMLTextAreaElement} */ (getElement("query"));
const orderSelect = /** @type {HTMLSelectElement} */ (getElement("order"));
const inputs = /** @type {HTMLInputElement[]} */ ([...form.querySelectorAll("[name]")]);

/** @returns {Parameters} */
function readForm() {
  const getValue = (/** @type {HTMLInputElement} */ input) =>
    input.type === "checkbox" ? (input.checked ? "true" : "") : input.value;
  return {
    ...Object.fromEntries(inputs.map((input) => [input.name, getValue(input)])),
    reverse: ["oldest", "fastest"].includes(orderSelect.value) ? "true" : "",
    sort: ["slowest", "fastest"].includes(orderSelect.value) ? "duration" : "",
  };
}

/**
 * The adjective for the results that come first.
 * @param {Parameters} parameters
 */
export function getOrder({ sort, reverse }) {
  if (sort === "duration") return reverse ? "fastest" : "slowest";
  return reverse ? "oldest" : "newest";
}

/** Fits the query box to its text, and offers only the orders that its command has. */
function adaptToQuery() {
  queryInput.style.height = "0";
  queryInput.style.height = `${queryInput.scrollHeight + 2}px`;
  const isPattern = detectCommand(queryInput.value).command === "traces";
  for (const option of orderSelect.querySelectorAll("option.traces")) {
    /** @type {HTMLOptionElement} */ (option).disabled = !isPattern;
  }
}

/**
 * @param {string} id
 * @param {boolean} isOpen
 */
function togglePanel(id, isOpen) {
  getElement(id).hidden = !isOpen;
  // An invalid control would block the form even while it is hidden.
  if (id === "builder" && !isOpen) getElement(id).replaceChildren();
  getElement(`${id}-toggle`).ariaExpanded = String(isOpen);
}

/** @param {boolean} [isGraph] Opens the graph, whatever the page shows. */
function submitForm(isGraph = false) {
  const values = readForm();
  const previous = readUrl();
  const isUnchanged = (/** @type {string} */ name) => values[name] === (previous[name] ?? "");
  if (DERIVED_LOOKBACK.test(values.lookback) && isUnchanged("lookback")) {
    if (!isUnchanged("since") || !isUnchanged("query")) values.lookback = "";
  }
  if (isUnchanged("group") && !isUnchanged("query")) values.group = "";
  const { command } = detectCommand(values.query);
  if (command !== "traces") values.sort = previous.sort === "duration" ? "" : (previous.sort ?? "");
  if (isGraph) return navigate({ ...values, view: "graph" });
  const view = previous.view === "graph" && command !== "trace" ? "graph" : "";
  if (!values.query.trim() && !view) values.query = "*";
  if (values.query === previous.query) return navigate({ ...previous, ...NO_SELECTION, ...values });
  // The window of the previous query would hide an older trace.
  const hasOldWindow = isUnchanged("since") && isUnchanged("until");
  if (!hasOldWindow || command !== "trace") return navigate({ ...values, view });
  navigate({ ...getLookupTarget(values.query, values), command: "" });
}

/** @param {Parameters} parameters */
export function fillForm(parameters) {
  for (const input of inputs) {
    if (input.type === "checkbox") input.checked = Boolean(parameters[input.name]);
    else input.value = parameters[input.name] ?? "";
  }
  // New lines always come first.
  orderSelect.disabled =
    Boolean(parameters.follow) &&
    !parameters.until &&
    detectCommand(parameters.query ?? "").command === "search";
  orderSelect.value = getOrder(orderSelect.disabled ? {} : parameters);
  // An option changes the result, so it is never hidden.
  const hasOptions = OPTION_NAMES.some((name) => parameters[name]);
  togglePanel("options", hasOptions);
  togglePanel("builder", false);
  adaptToQuery();
}

export function setUpForm() {
  const getWindow = () => ({ since: readForm().since, until: readForm().until });
  addCompletion(queryInput, getElement("completions"), getWindow);
  const loadBuilder = addBuilder(getWindow, (pattern) => {
    queryInput.value = pattern;
    adaptToQuery();
  });
  getElement("options-toggle").onclick = () => togglePanel("options", Boolean(getElement("options").hidden));
  getElement("builder-toggle").onclick = () => {
    togglePanel("builder", Boolean(getElement("builder").hidden));
    if (!getElement("builder").hidden) loadBuilder(queryInput.value);
  };
  queryInput.addEventListener("input", () => {
    adaptToQuery();
    togglePanel("builder", false);
  });
  queryInput.addEventListener("keydown", (event) => {
    if (event.key !== "Enter" || event.shiftKey || event.isComposing || event.defaultPrevented) return;
    event.preventDefault();
    form.requestSubmit();
  });
  getElement("graph-link").onclick = (event) => {
    if (event.ctrlKey || event.metaKey || event.shiftKey) return;
    event.preventDefault();
    if (form.reportValidity()) submitForm(true);
  };
  orderSelect.onchange = () => queryInput.value && form.requestSubmit();
  form.onsubmit = (event) => {
    event.preventDefault();
    submitForm();
  };
  window.onresize = adaptToQuery;
}

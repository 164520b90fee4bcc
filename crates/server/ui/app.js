// The page: the form, and which screen the URL asks for.

import { storeToken } from "./api.js";
import { addCompletion } from "./completion.js";
import { createElement, getElement, showError } from "./dom.js";
import { showFleet } from "./fleet.js";
import { detectCommand } from "./query-text.js";
import { ResultPage } from "./results.js";
import { createLink, NO_SELECTION, navigate, readUrl } from "./url.js";

/** They name only levels and fields that every log format maps to. */
const EXAMPLES = {
  "Errors of all services": "level>=error",
  "Requests that had an error, each with its full path": "{level>=error}",
  "Requests that had an error after two warnings within two seconds":
    "({level:warn} times 2 within 2s) then {level>=error}",
  "Requests that had a warning and no error": "{level:warn} and not {level>=error}",
  "Lines with an HTTP status of 500 or more": "status>=500",
};

const form = /** @type {HTMLFormElement} */ (getElement("query-form"));
const queryInput = /** @type {HTMLTextAreaElement} */ (getElement("query"));
const inputs = [queryInput, ...form.querySelectorAll("input")];
let controller = new AbortController();

function readForm() {
  return Object.fromEntries(inputs.map((input) => [input.name, input.value]));
}

function fitQueryInput() {
  queryInput.style.height = "0";
  queryInput.style.height = `${queryInput.scrollHeight + 2}px`;
}

function showPage() {
  controller.abort();
  controller = new AbortController();
  storeToken();
  const parameters = readUrl();
  const screen = parameters.view === "fleet" ? "fleet" : parameters.query ? "result" : "examples";
  for (const input of inputs) input.value = parameters[input.name] ?? "";
  fitQueryInput();
  for (const element of document.querySelectorAll("[data-output]")) element.replaceChildren();
  for (const id of ["fleet", "result", "examples"]) getElement(id).hidden = id !== screen;
  document.title = parameters.query ? `${parameters.query} · insitu` : "insitu";
  getElement("error").hidden = true;
  if (screen === "fleet") showFleet(controller.signal).catch(showError);
  if (screen === "result") {
    const page = new ResultPage(parameters, controller.signal);
    (parameters.follow ? page.follow() : page.run()).catch(showError);
  }
}

for (const [description, query] of Object.entries(EXAMPLES)) {
  getElement("examples").append(createElement("div", "", description, createLink(query, { query })));
}
addCompletion(queryInput, () => ({ since: readForm().since, until: readForm().until }));
queryInput.addEventListener("input", fitQueryInput);
queryInput.addEventListener("keydown", (event) => {
  if (event.key !== "Enter" || event.shiftKey || event.isComposing || event.defaultPrevented) return;
  event.preventDefault();
  form.requestSubmit();
});
form.onsubmit = (event) => {
  event.preventDefault();
  const values = readForm();
  const previous = readUrl();
  if (values.since !== (previous.since ?? "")) previous.lookback = "";
  if (values.query === previous.query) return navigate({ ...previous, ...NO_SELECTION, ...values });
  // The window of the previous query would hide an older trace.
  const hasOldWindow = ["since", "until"].every((name) => values[name] === (previous[name] ?? ""));
  navigate(
    hasOldWindow && detectCommand(values.query).command === "trace" ? { query: values.query } : values,
  );
};
// A change of the fragment alone, as by the token's URL in an open tab, fires this event too.
window.onpopstate = showPage;
window.onresize = fitQueryInput;
showPage();

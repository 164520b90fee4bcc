// Shows the screen that the page's URL asks for.

import { fetchJson, removeToken, setUnsentInput, signOut, storeToken } from "./api.js";
import { createButton, createElement, getElement, showError } from "./dom.js";
import { clearFinishedExports } from "./export.js";
import { showFleet } from "./fleet.js";
import { fillForm, setUpForm } from "./form.js";
import { formatTime } from "./format.js";
import { showGraph } from "./graph.js";
import { suggestPattern } from "./pattern-text.js";
import { findPossibleId } from "./query-text.js";
import { ResultPage } from "./results.js";
import { showExamples, showSavedQueries } from "./start.js";
import { createLink, formatUrl, getLookupTarget, NO_SELECTION, readUrl } from "./url.js";

/** @import { TimeWindow } from "./records" */
/** @import { Parameters } from "./url.js" */

let controller = new AbortController();

/** @param {{user: string, name: string, groups: string[] | null}} person */
function showPerson({ user, name, groups }) {
  removeToken();
  const element = getElement("person");
  element.title = `${user}, with ${groups ? `the access groups ${groups.join(", ")}` : "all access groups"}`;
  element.replaceChildren(`${name} `, createButton("Sign out", signOut));
  element.hidden = false;
}

/**
 * Names the saved result that the server reads instead of a cluster, if any, and returns its window.
 * @param {AbortSignal} signal
 * @returns {Promise<TimeWindow | undefined>}
 */
async function showSource(signal) {
  // The screen's own request reports what is wrong with the token or the server.
  const { saved, person } = await fetchJson("source", signal).catch(() => ({}));
  if (person) showPerson(person);
  if (!saved) return undefined;
  document.body.classList.add("saved-source");
  getElement("source").textContent =
    `These are the events of a saved result, from ${formatTime(saved.since)} to ${formatTime(saved.until)} UTC.`;
  return saved;
}

/** @param {Parameters} parameters */
function showHint(parameters) {
  if (history.state?.note) getElement("hint").append(createElement("div", "", history.state.note));
  const { id, isNamed } = findPossibleId(parameters.query ?? "");
  if (id && isNamed && parameters.command !== "trace") {
    const link = createLink(`Look up ${id} in the whole retention`, getLookupTarget(id, parameters));
    getElement("hint").append("This is read as a filter for the lines in the window. ", link);
  }
  const pattern = suggestPattern(parameters.query ?? "");
  if (!pattern) return;
  const link = createLink(pattern, { ...parameters, ...NO_SELECTION, command: "", query: pattern });
  getElement("hint").append(
    "This is read as a filter for single lines. To find requests, put each step in braces: ",
    createElement("code", "", link),
  );
}

async function showPage() {
  controller.abort();
  controller = new AbortController();
  const { signal } = controller;
  storeToken();
  const parameters = readUrl();
  const { view, query } = parameters;
  const screen = view === "fleet" ? "fleet" : query || view === "graph" ? "result" : "start";
  fillForm(parameters);
  setUnsentInput(false);
  for (const element of document.querySelectorAll("[data-output]")) element.replaceChildren();
  clearFinishedExports();
  for (const id of ["fleet", "result", "start"]) getElement(id).hidden = id !== screen;
  document.title = query ? `${query} · insitu` : "insitu";
  getElement("error").hidden = true;
  const graphLink = /** @type {HTMLAnchorElement} */ (getElement("graph-link"));
  graphLink.href = formatUrl({ ...parameters, ...NO_SELECTION, follow: "", view: "graph" });
  const savedWindow = showSource(signal);
  if (screen === "fleet") return showFleet(signal);
  if (screen === "start") return showSavedQueries(signal);
  showHint(parameters);
  if (!parameters.since && !parameters.until) Object.assign(parameters, await savedWindow);
  else if (!parameters.until && !parameters.follow && Date.parse(parameters.since)) {
    const until = (await savedWindow)?.until ?? "";
    if (Date.parse(parameters.since) < Date.parse(until)) parameters.until = until;
  }
  signal.throwIfAborted();
  if (view === "graph") return showGraph(parameters, signal);
  const page = new ResultPage(parameters, signal);
  return parameters.follow ? page.follow() : page.run();
}

setUpForm();
getElement("query-form").addEventListener("input", () => setUnsentInput(true), { capture: true });
showExamples();
// A change of the fragment alone, as by the token's URL in an open tab, fires this event too.
window.onpopstate = () => showPage().catch(showError);
showPage().catch(showError);

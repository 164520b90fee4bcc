// The start screen: the team's saved queries with their alerts, and examples.

import { fetchJson } from "./api.js";
import { createElement, getElement, refreshWhileVisible, showError } from "./dom.js";
import { formatCount, formatGroup, formatTime } from "./format.js";
import { createNotice } from "./notices.js";
import { createLink, decodeParameters } from "./url.js";

/** @import { Alert, SavedQuery } from "./records" */

const NAMED_GROUP_COUNT = 5;
/** The form's labels of the examples' parameters. @type {Record<string, string>} */
const LABELS = { by: "by", share: "share of", offset: "earlier by", sort: "highest" };
/** They name only levels and fields that every log format maps to. */
const EXAMPLES = {
  "Errors of all services": { query: "level>=error" },
  "Each service's error rate, beside that of an hour earlier": {
    query: "*",
    by: "service",
    share: "level>=error",
    offset: "1h",
    sort: "share",
  },
  "Requests that had an error, each with its full path": { query: "{level>=error}" },
  "Requests that had an error after two warnings within two seconds": {
    query: "({level:warn} times 2 within 2s) then {level>=error}",
  },
  "Requests that had a warning and no error": { query: "{level:warn} and not {level>=error}" },
  "Lines with an HTTP status of 500 or more": { query: "status>=500" },
};

export function showExamples() {
  for (const [description, parameters] of Object.entries(EXAMPLES)) {
    const text = Object.entries(parameters).map(([name, value]) =>
      name === "query" ? value : `${LABELS[name]} ${value}`,
    );
    getElement("examples").append(
      createElement("div", "", description, createLink(text.join(" · "), parameters)),
    );
  }
}

/** @param {AbortSignal} signal */
export function showSavedQueries(signal) {
  const saved = getElement("saved");
  const failure = createNotice("");
  const showFailure = (/** @type {Error} */ error) => {
    if (signal.aborted) return;
    if (!saved.hasChildNodes()) return showError(error);
    failure.textContent = `The refresh failed, so the alerts' states are unknown: ${error.message}`;
    for (const state of saved.querySelectorAll(".alert-state")) state.remove();
    saved.firstElementChild?.after(failure);
  };
  return refreshWhileVisible(() => loadSavedQueries(signal).catch(showFailure), signal);
}

/** @param {AbortSignal} signal */
async function loadSavedQueries(signal) {
  /** @type {{queries: SavedQuery[], error: string | null}} */
  const { queries, error } = await fetchJson("saved", signal);
  const isFiring = (/** @type {SavedQuery} */ { alert }) => Number(Boolean(alert?.firing.length));
  const rows = queries.toSorted((left, right) => isFiring(right) - isFiring(left)).map(createSavedQuery);
  getElement("saved").replaceChildren(
    createElement("h2", "", "Saved queries"),
    error ? createNotice(`The rules file is not loaded, so these are its previous queries: ${error}`) : "",
    rows.length > 0 ? "" : createElement("p", "muted", "None. The server's rules file defines them."),
    ...rows,
  );
}

/** @param {SavedQuery} query */
function createSavedQuery({ name, description, command, parameters: pairs, alert }) {
  const parameters = { query: "*", ...decodeParameters(pairs) };
  const link = createLink(name, { ...parameters, command: command === "traces" ? "" : "search" });
  return createElement(
    "div",
    "saved-query",
    createElement("strong", "", link),
    description ? ` ${description}` : "",
    createElement("pre", "muted", parameters.query),
    ...(alert ? describeAlert(alert) : []),
  );
}

/** @param {Alert} alert */
function describeAlert({ condition, evaluated, count, firing, problem }) {
  const groups = firing
    .slice(0, NAMED_GROUP_COUNT)
    .flatMap(({ group, count: groupCount }) =>
      Object.keys(group).length > 0 ? `${formatGroup(group)} (${formatCount(groupCount)})` : [],
    );
  const [className, state] = firing.length
    ? ["level-error", "FIRING"]
    : problem || !evaluated
      ? ["notice", "UNDECIDED"]
      : ["certain", "OK"];
  const facts = [
    `${state}: ${condition}`,
    groups.join(", "),
    firing.length > NAMED_GROUP_COUNT && `+${formatCount(firing.length - NAMED_GROUP_COUNT)} more`,
    evaluated &&
      count !== null &&
      `counted ${formatCount(count)}${problem ? " in the covered logs" : ""} at ${formatTime(evaluated)} UTC`,
  ];
  return [
    createElement("div", `alert-state ${className}`, facts.filter(Boolean).join(" · ")),
    problem ? createNotice(problem) : "",
  ];
}

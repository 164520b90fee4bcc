// Builds a pattern from a list of steps, and writes it to the query box with each change.

import { addCompletion } from "./completion.js";
import { createButton, createElement, getElement } from "./dom.js";
import { createStep, describeBoundProblem, formatPattern, parseSteps } from "./pattern-text.js";

/** @import { Step } from "./pattern-text.js" */

const MAX_STEP_COUNT = 16;
const RELATIONS = {
  // biome-ignore lint/suspicious/noThenProperty: It is the query language's keyword.
  then: "followed by",
  ">": "which calls",
  ">>": "which calls, also indirectly",
  "~>": "which calls, as the timeline shows it",
  and: "and, in any order",
  "and not": "but never",
  "not then": "followed, in what never occurs, by",
  or: "or instead",
};
/** A step's property, its column's heading, and the placeholder. @type {[keyof Step, string, string][]} */
const NUMERIC_COLUMNS = [
  ["times", "at least … times", "1"],
  ["spanDuration", "in a span longer than", "any"],
  ["within", "steps so far take at most", "any"],
  ["after", "steps so far take at least", "any"],
];
const DURATION_PATTERN = "([0-9.]+(us|ms|s|m|h|d|w))+";

/**
 * Returns a function that loads the text of a query into the builder.
 * @param {() => Record<string, string>} getWindow
 * @param {(pattern: string) => void} setPattern
 */
export function addBuilder(getWindow, setPattern) {
  /** @type {Step[]} */
  let steps = [];
  const notice = createElement("span", "notice");
  /** Keeps the form from searching a pattern that says something other than the rows. */
  const checkBounds = () => {
    const problems = steps.map((step, index) => {
      const problem = describeBoundProblem(steps, step);
      const label = NUMERIC_COLUMNS.find(([property]) => property === (step.after ? "after" : "within"))?.[1];
      for (const input of getElement("builder").querySelectorAll(`input[aria-label^="Step ${index + 1}:"]`)) {
        /** @type {HTMLInputElement} */ (input).setCustomValidity(
          input.ariaLabel?.endsWith(`: ${label}`) ? problem : "",
        );
      }
      return problem && ` Step ${index + 1}: ${problem}`;
    });
    notice.textContent = problems.join("");
  };

  /**
   * @template {HTMLInputElement | HTMLSelectElement} Control
   * @param {Control} control
   * @param {number} index
   * @param {keyof Step} property
   * @param {string} label
   */
  const bindControl = (control, index, property, label) => {
    Object.assign(control, { value: steps[index][property], ariaLabel: `Step ${index + 1}: ${label}` });
    control.addEventListener("input", () => {
      steps[index][property] = property === "filter" ? control.value : control.value.trim();
      setPattern(formatPattern(steps));
      checkBounds();
    });
    return control;
  };
  const createCells = (/** @type {number} */ index) => {
    const options = Object.entries(RELATIONS).map(([value, text]) => new Option(text, value));
    const filter = bindControl(createElement("input", ""), index, "filter", "filter");
    filter.placeholder = index === 0 ? "service:payment retrying" : "level:error";
    const menu = Object.assign(createElement("div", "completions"), { role: "listbox" });
    addCompletion(filter, menu, getWindow);
    const numericInputs = NUMERIC_COLUMNS.map(([property, label, placeholder]) =>
      Object.assign(bindControl(createElement("input", ""), index, property, label), {
        placeholder,
        pattern: property === "times" ? "[1-9][0-9]*" : DURATION_PATTERN,
        title: property === "times" ? "A number" : "A duration, such as 500ms or 2s",
      }),
    );
    const removeStep = () => {
      steps.splice(index, 1);
      setPattern(formatPattern(steps));
      showSteps();
    };
    return [
      index === 0
        ? createElement("span", "", "Requests with")
        : bindControl(createElement("select", "", ...options), index, "relation", "relation"),
      createElement("div", "completed", filter, menu),
      ...numericInputs,
      Object.assign(createButton("Remove", removeStep), { disabled: steps.length === 1 }),
    ];
  };
  const showSteps = (note = "") => {
    const headings = ["", "a line that matches", ...NUMERIC_COLUMNS.map(([, label]) => label), ""];
    const grid = createElement(
      "div",
      "steps",
      ...headings.map((heading) => createElement("span", "heading", heading)),
      ...steps.flatMap((_, index) => createCells(index)),
    );
    const addStep = () => {
      steps.push(createStep());
      showSteps();
    };
    const addButton = createButton("Add a step", addStep);
    addButton.disabled = steps.length >= MAX_STEP_COUNT;
    getElement("builder").replaceChildren(grid, addButton, notice);
    checkBounds();
    notice.append(` ${note}`);
    /** @type {HTMLElement} */ ([...grid.querySelectorAll(".completed input")].at(-1)).focus();
  };

  return (/** @type {string} */ text) => {
    // Several lists of steps can give one pattern, so the user's own is kept.
    const parsed = text && formatPattern(steps) === text ? steps : parseSteps(text);
    steps = parsed ?? [createStep()];
    showSteps(parsed ? "" : "The builder cannot show the typed pattern, and a change here replaces it.");
  };
}

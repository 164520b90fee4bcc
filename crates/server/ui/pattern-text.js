// Converts between a pattern's text and the list of steps that the builder edits.

import { detectCommand } from "./query-text.js";

/**
 * @typedef {object} Step All values are as typed, and empty if unset.
 * @property {string} relation The operator before the step.
 * @property {string} filter
 * @property {string} times
 * @property {string} spanDuration The lower bound of its span's duration.
 * @property {string} within These two bound the sequence that ends with the step.
 * @property {string} after
 */
/** @typedef {{isNegated: boolean, steps: Step[]}} Operand */

const QUOTED_TEXT = /"(?:[^"\\]|\\.)*(?:"|$)/gs;
const STEP =
  /(and not|and|or|then|>>|>|~>)?[\s(]*\{((?:[[{][^\s[\]{}"]+\s+TO\s+[^\s[\]{}"]+[\]}]|[^{}"]|"(?:[^"\\]|\\.)*")*)\}(?: times (\d+))?(?: span_duration>([\w.]+))?(?: within ([\w.]+))?(?: after ([\w.]+))?/g;
/** An operator that only patterns have. `>` before a number is a comparison. */
const PATTERN_OPERATOR =
  /\s(?:then|>>|>(?=\s+[a-z_."]))(?=\s+\S)|\s(?:times\s+\d+|(?:within|after)\s+\d[\w.]*[a-z]|span_duration[<>]=?[\w.]+)(?=[\s)]|$)/gi;

/** @returns {Step} */
export function createStep(filter = "") {
  return { relation: "then", filter, times: "", spanDuration: "", within: "", after: "" };
}

/**
 * `text` with `_` for each character in quotes, so that a search for syntax skips them.
 * @param {string} text
 */
export function maskQuotes(text) {
  return text.replace(QUOTED_TEXT, (quoted) => `"${"_".repeat(quoted.length - 1)}`);
}

/**
 * Groups the rows that have a filter into alternatives, each of operands that `and` joins. A step that follows
 * continues the last operand that is not negated, unless its relation is `not then`.
 * @param {Step[]} steps
 */
function groupSteps(steps) {
  /** @type {Operand[][]} */
  const alternatives = [];
  /** @type {Operand | undefined} */
  let operand;
  for (const step of steps.filter(({ filter }) => filter.trim())) {
    const { relation } = step;
    if (!operand || relation === "or") {
      const isLeadingNegation = relation === "and not" && step !== steps[0];
      operand = { isNegated: false, steps: isLeadingNegation ? [createStep("*")] : [step] };
      alternatives.push([operand]);
      if (!isLeadingNegation) continue;
    }
    const operands = alternatives[alternatives.length - 1];
    if (relation.startsWith("and")) operands.push({ isNegated: relation === "and not", steps: [] });
    if (relation === "then") operand = operands.findLast(({ isNegated }) => !isNegated);
    else if (relation.startsWith("and")) operand = operands.at(-1);
    operand?.steps.push(step);
  }
  return alternatives;
}

/** @param {Step} step */
function formatBounds({ within, after }) {
  return `${within && ` within ${within}`}${after && ` after ${after}`}`;
}

/** @param {Step} step */
function removeBounds(step) {
  return { ...step, within: "", after: "" };
}

/**
 * Steps that follow or call each other.
 * @param {Step[]} steps
 */
function formatSequence(steps) {
  let [sequence, bounds] = ["", ""];
  for (const [index, step] of steps.entries()) {
    sequence += `{${step.filter.trim()}}${Number(step.times) > 1 ? ` times ${step.times}` : ""}`;
    if (step.spanDuration) sequence += ` span_duration>${step.spanDuration}`;
    // One event takes no time, so it is within any bound.
    bounds += formatBounds(index === 0 && !(Number(step.times) > 1) ? { ...step, within: "" } : step);
    const relation = steps[index + 1]?.relation;
    if (relation?.endsWith(">")) sequence += ` ${relation} `;
    else if (!relation) sequence += bounds;
    else [sequence, bounds] = [`${bounds ? `(${sequence}${bounds})` : sequence} then `, ""];
  }
  return sequence;
}

/**
 * Whether `operands` start with two single steps in any order that a bound covers.
 * @param {Operand[]} operands Those that are not negated.
 */
function hasBoundedPair([first, second]) {
  const isSingle = (/** @type {Operand=} */ operand) =>
    operand?.steps.length === 1 && !(Number(operand.steps[0].times) > 1);
  return (
    isSingle(first) && isSingle(second) && !first.steps[0].after && Boolean(formatBounds(second.steps[0]))
  );
}

/**
 * Steps without a filter are left out.
 * @param {Step[]} steps
 */
export function formatPattern(steps) {
  const formatOperands = (/** @type {Operand[]} */ operands) => {
    const texts = new Map(
      operands.map((it) => [it, `${it.isNegated ? "not " : ""}${formatSequence(it.steps)}`]),
    );
    const positive = operands.filter(({ isNegated }) => !isNegated);
    if (hasBoundedPair(positive)) {
      const [first, second] = positive.map(({ steps: [step] }) => formatSequence([removeBounds(step)]));
      const bounds = formatBounds(positive[1].steps[0]);
      texts.set(positive[0], `(${first} then ${second}${bounds} or ${second} then ${first}${bounds})`);
      texts.delete(positive[1]);
    }
    return [...texts.values()].join(" and ");
  };
  return groupSteps(steps).map(formatOperands).join(" or ");
}

/**
 * Why no pattern says what the bounds of `step` do. Empty if one does.
 * @param {Step[]} steps
 * @param {Step} step
 */
export function describeBoundProblem(steps, step) {
  const operands = groupSteps(steps).find((all) => all.some((it) => it.steps.includes(step))) ?? [];
  const operand = operands.find((it) => it.steps.includes(step));
  if (!operand || !formatBounds(step)) return "";
  const positive = operands.filter(({ isNegated }) => !isNegated);
  if (operand === positive[1] && hasBoundedPair(positive)) return "";
  if (!operand.isNegated && operand !== positive[0])
    return "In any order, a bound can cover only the first two steps.";
  const index = operand.steps.indexOf(step);
  if (index === 0 && !(Number(step.times) > 1))
    return step.after || operand.isNegated
      ? "One line takes no time. Put the bound on a later step that follows."
      : "";
  return operand.steps[index + 1]?.relation.endsWith(">")
    ? "A chain of calls takes a bound only on its last step."
    : "";
}

/**
 * The steps that `formatPattern` turns into `text`, or `undefined` if there are none. A filter is one step.
 * @param {string} text
 * @returns {Step[] | undefined}
 */
export function parseSteps(text) {
  if (detectCommand(text).command !== "traces") return [createStep(text.trim())];
  let isNegated = false;
  const steps = [...text.matchAll(STEP)].map(
    ([, operator = "then", filter, times = "", spanDuration = "", within = "", after = ""]) => {
      if (/^(and|or)/.test(operator)) isNegated = operator === "and not";
      const relation = isNegated && operator === "then" ? "not then" : operator;
      return { relation, filter, times, spanDuration, within, after };
    },
  );
  // The pattern of two steps in any order with a bound has both orders.
  const pair = steps.length >= 4 ? [steps[0], { ...steps[1], relation: "and" }, ...steps.slice(4)] : steps;
  return [steps, pair].find((candidate) => formatPattern(candidate) === text.trim());
}

/**
 * The filters of a pattern's steps.
 * @param {string} pattern
 */
export function listStepFilters(pattern) {
  return [...pattern.matchAll(STEP)].map((match) => match[2]);
}

/**
 * The pattern that a filter with a pattern's operators probably means, or `undefined`.
 * @param {string} text
 */
export function suggestPattern(text) {
  const masked = maskQuotes(text);
  const operators = [...masked.matchAll(PATTERN_OPERATOR)];
  if (operators.length === 0 || /[{}]/.test(masked)) return undefined;
  const addBraces = (/** @type {string} */ operand) => {
    const count = (/** @type {string} */ character) => maskQuotes(operand).split(character).length;
    // Unbalanced parentheses group steps, so they stay outside the braces.
    const excess = count("(") - count(")");
    const parts = new RegExp(
      `^((?:\\s*\\(){0,${Math.max(0, excess)}})(.*?)((?:\\s*\\)){0,${Math.max(0, -excess)}}\\s*)$`,
      "s",
    );
    const [, opening = "", filter = "", closing = ""] = parts.exec(operand) ?? [];
    return filter.trim() ? ` ${opening.trim()}{${filter.trim()}}${closing.trim()}` : operand.trim();
  };
  let [pattern, position] = ["", 0];
  for (const { 0: operator, index } of operators) {
    pattern += addBraces(text.slice(position, index)) + operator;
    position = index + operator.length;
  }
  return (pattern + addBraces(text.slice(position))).trim();
}

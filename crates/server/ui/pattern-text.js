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

const QUOTED_TEXT = /"(?:[^"\\]|\\.)*(?:"|$)/gs;
const STEP =
  /(and not|and|or|then|>>|>)?[\s(]*\{((?:[^{}"]|"(?:[^"\\]|\\.)*")*)\}(?: times (\d+))?(?: span_duration>([\w.]+))?(?: within ([\w.]+))?(?: after ([\w.]+))?/g;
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
 * Steps without a filter are left out.
 * @param {Step[]} allSteps
 */
export function formatPattern(allSteps) {
  const steps = allSteps.filter(({ filter }) => filter.trim());
  let [pattern, sequence, bounds] = ["", "", ""];
  for (const [index, { filter, times, spanDuration, within, after }] of steps.entries()) {
    sequence += `{${filter.trim()}}${Number(times) > 1 ? ` times ${times}` : ""}`;
    if (spanDuration) sequence += ` span_duration>${spanDuration}`;
    bounds += `${within && ` within ${within}`}${after && ` after ${after}`}`;
    const relation = steps[index + 1]?.relation;
    // A chain of calls is one operand, so its bounds follow its last step.
    if (relation?.startsWith(">")) {
      sequence += ` ${relation} `;
      continue;
    }
    if (relation === "then") {
      sequence = `${bounds ? `(${sequence}${bounds})` : sequence} then `;
    } else {
      pattern += `${sequence}${bounds}${relation ? ` ${relation} ` : ""}`;
      sequence = "";
    }
    bounds = "";
  }
  return pattern;
}

/**
 * The steps that `formatPattern` turns into `text`, or `undefined` if there are none. A filter is one step.
 * @param {string} text
 * @returns {Step[] | undefined}
 */
export function parseSteps(text) {
  if (detectCommand(text).command !== "traces") return [createStep(text.trim())];
  const steps = [...text.matchAll(STEP)].map(
    ([, relation = "then", filter, times = "", spanDuration = "", within = "", after = ""]) => {
      return { relation, filter, times, spanDuration, within, after };
    },
  );
  return formatPattern(steps) === text.trim() ? steps : undefined;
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

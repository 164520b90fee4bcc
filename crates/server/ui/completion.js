// Completes a pattern's operators, and field names and values from the logs of the page's window.

import { runQuery } from "./api.js";
import { createElement } from "./dom.js";
import { cleanText } from "./format.js";
import { maskQuotes } from "./pattern-text.js";
import { detectCommand, escapeRegex, quoteValue } from "./query-text.js";

const DEBOUNCE_MILLISECONDS = 150;
const MAX_SUGGESTION_COUNT = 12;
const MAX_VALUE_COUNT = 200;
/** Completion must not load the fleet as a search does. */
const TIMEOUT = "2s";
/** The text before the caret: the start of a field's name, or a field and the start of its value. */
const PARTIAL_TERM = /(?:^|[\s({])[-!]?(?:([\w.@]+)(?::|!?=|[<>]=?)([^\s(){}"]*)|([\w.@]+))$/;
/** Likewise, a field and the start of a value in its list. */
const PARTIAL_LIST = /([\w.@]+)(?::|\s+(?:not\s+)?in\s*)\((?:[^(){}]*(?:,|\sor\s))?\s*([^\s(){}",]*)$/i;
/** The end of an operand of a pattern, and the start of the operator after it. */
const PARTIAL_OPERATOR = /(?:[})]|\d[a-z]*(?=\s))(\s*)([a-z_>]*)$/i;
/** Each operator's text, and its meaning. */
const OPERATORS = [
  ["then {", "a later step"],
  ["times ", "at least this often: times 2"],
  ["within ", "the steps take at most: within 2s"],
  ["after ", "the steps take at least: after 1s"],
  ["> {", "calls"],
  [">> {", "calls, also indirectly"],
  ["~> {", "calls, as the timeline shows it"],
  ["span_duration>", "its span takes longer: span_duration>1s"],
  ["and {", "another step, in any order"],
  ["and not {", "a step that never occurs"],
  ["and duration>", "the trace takes longer: and duration>1s"],
  ["or {", "another pattern"],
];

/**
 * Whether the end of `text` is in a pattern, but in none of its steps.
 * @param {string} text
 */
function isBetweenSteps(text) {
  return detectCommand(text).command === "traces" && !/\{[^}]*$/.test(maskQuotes(text));
}

/**
 * @param {HTMLTextAreaElement | HTMLInputElement} input
 * @param {HTMLElement} menu
 * @param {() => Record<string, string>} getWindow
 */
export function addCompletion(input, menu, getWindow) {
  /** @type {Map<string, Promise<string[]>>} */
  const cache = new Map();
  let timer = 0;
  let selected = -1;

  /**
   * @param {string | undefined} field Without it, the names of fields.
   * @param {string} [query] Selects the events whose values are listed.
   */
  const listCandidates = (field, query = "") => {
    const parameters = {
      ...getWindow(),
      timeout: TIMEOUT,
      ...(field && { field, query, limit: String(MAX_VALUE_COUNT) }),
    };
    const key = JSON.stringify(parameters);
    const fetchCandidates = async () => {
      const { row: rows = [] } = await runQuery(
        field ? "values" : "fields",
        parameters,
        new AbortController().signal,
      );
      return rows.flatMap(({ group }) => Object.values(group)[0] ?? []);
    };
    // The search itself reports what is wrong with the window or the server.
    const candidates =
      cache.get(key) ??
      fetchCandidates().catch(() => {
        cache.delete(key);
        return [];
      });
    cache.set(key, candidates);
    return candidates;
  };
  const closeMenu = () => {
    clearTimeout(timer);
    timer = 0;
    selected = -1;
    menu.replaceChildren();
  };
  /**
   * @param {(Node | string)[]} label
   * @param {string} text Replaces the `prefixLength` characters before the caret.
   * @param {number} prefixLength
   * @param {boolean} isFinal Nothing is offered after it.
   */
  const createOption = (label, text, prefixLength, isFinal) => {
    const end = input.selectionStart ?? 0;
    const option = Object.assign(createElement("div", "row", ...label), { role: "option" });
    option.onclick = () => {
      const precedesWord = /^[^\s)},]/.test(input.value.slice(end));
      input.setRangeText(text, end - prefixLength, end, "end");
      const caret = end - prefixLength + text.length;
      if (precedesWord && !text.endsWith(" ")) input.setRangeText(" ", caret, caret, "start");
      input.dispatchEvent(new Event("input"));
      if (isFinal) closeMenu();
    };
    return option;
  };
  const listOperators = (/** @type {string} */ text) => {
    const [, space, prefix] = PARTIAL_OPERATOR.exec(text) ?? [];
    // A pattern that ends with its brace is usually complete, so the menu waits for a space.
    if (!space && !prefix) return [];
    return OPERATORS.filter(([operator]) => operator.startsWith(prefix.toLowerCase())).map(
      ([operator, meaning]) => {
        const label = [
          createElement("strong", "", operator.replace(/ \{?$/, "")),
          createElement("span", "muted", meaning),
        ];
        return createOption(label, space ? operator : ` ${operator}`, prefix.length, true);
      },
    );
  };
  const openMenu = async () => {
    const end = input.selectionStart ?? 0;
    if (isBetweenSteps(input.value.slice(0, end)))
      return menu.replaceChildren(...listOperators(input.value.slice(0, end)));
    const [, field, valuePrefix, namePrefix] =
      PARTIAL_LIST.exec(input.value.slice(0, end)) ?? PARTIAL_TERM.exec(input.value.slice(0, end)) ?? [];
    const prefix = valuePrefix ?? namePrefix;
    if (prefix === undefined) return;
    const ownTimer = timer;
    let candidates = await listCandidates(field);
    // The row of the events without the field may be among those that the limit keeps.
    if (field && prefix && candidates.length >= MAX_VALUE_COUNT - 1 && timer === ownTimer) {
      const query = `${field}~${quoteValue(`(?i)^${escapeRegex(prefix)}`)}`;
      candidates = [...new Set([...candidates, ...(await listCandidates(field, query))])];
    }
    if (timer !== ownTimer) return;
    const matches = candidates.filter((candidate) =>
      candidate.toLowerCase().startsWith(prefix.toLowerCase()),
    );
    const options = matches.slice(0, MAX_SUGGESTION_COUNT).map((match) => {
      const text = /^[\w./@-]+$/.test(match) ? match : quoteValue(match);
      return createOption([cleanText(match)], field ? text : `${text}:`, prefix.length, Boolean(field));
    });
    menu.replaceChildren(...options);
    if (matches.length > options.length) menu.lastElementChild?.classList.add("cut");
  };

  menu.onmousedown = (event) => event.preventDefault();
  input.addEventListener("blur", closeMenu);
  input.addEventListener("input", () => {
    closeMenu();
    timer = setTimeout(openMenu, DEBOUNCE_MILLISECONDS);
  });
  /** @type {HTMLElement} */ (input).addEventListener("keydown", (event) => {
    const options = /** @type {HTMLElement[]} */ ([...menu.children]);
    if (options.length > 0 && ["ArrowDown", "ArrowUp"].includes(event.key)) {
      event.preventDefault();
      selected =
        event.key === "ArrowDown"
          ? (selected + 1) % options.length
          : (selected < 1 ? options.length : selected) - 1;
      for (const [index, option] of options.entries()) option.ariaSelected = String(index === selected);
    } else if (selected >= 0 && ["Enter", "Tab"].includes(event.key)) {
      event.preventDefault();
      options[selected].click();
    } else if (["Enter", "Escape"].includes(event.key)) {
      closeMenu();
    }
  });
}

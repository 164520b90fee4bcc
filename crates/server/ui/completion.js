// Completes field names and values in the query box, from the logs of the page's window.

import { runQuery } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { cleanText } from "./format.js";
import { quoteValue } from "./query-text.js";

const DEBOUNCE_MILLISECONDS = 150;
const MAX_SUGGESTION_COUNT = 8;
const MAX_VALUE_COUNT = "200";
/** Completion must not load the fleet as a search does. */
const TIMEOUT = "2s";
/** The text before the caret: the start of a field's name, or a field and the start of its value. */
const PARTIAL_TERM = /(?:^|[\s({])(?:([\w.@]+)(?::|!?=)([^\s(){}"]*)|([\w.@]+))$/;

/**
 * @param {HTMLTextAreaElement} input
 * @param {() => Record<string, string>} getWindow
 */
export function addCompletion(input, getWindow) {
  const menu = getElement("completions");
  /** @type {Map<string, Promise<string[]>>} */
  const cache = new Map();
  let timer = 0;
  let selected = -1;

  /** @param {string | undefined} field Without it, the names of fields. */
  const listCandidates = (field) => {
    const parameters = { ...getWindow(), timeout: TIMEOUT, ...(field && { field, limit: MAX_VALUE_COUNT }) };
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
  const openMenu = async () => {
    const end = input.selectionStart;
    const [, field, valuePrefix, namePrefix] = PARTIAL_TERM.exec(input.value.slice(0, end)) ?? [];
    const prefix = valuePrefix ?? namePrefix;
    if (prefix === undefined) return;
    const ownTimer = timer;
    const candidates = await listCandidates(field);
    if (timer !== ownTimer) return;
    const matches = candidates.filter((candidate) =>
      candidate.toLowerCase().startsWith(prefix.toLowerCase()),
    );
    const options = matches.slice(0, MAX_SUGGESTION_COUNT).map((match) => {
      const option = Object.assign(createElement("div", "row", cleanText(match)), { role: "option" });
      const text = /^[\w./@-]+$/.test(match) ? match : quoteValue(match);
      option.onclick = () => {
        input.setRangeText(field ? text : `${text}:`, end - prefix.length, end, "end");
        closeMenu();
        if (!field) input.dispatchEvent(new Event("input"));
      };
      return option;
    });
    menu.replaceChildren(...options);
  };

  menu.onmousedown = (event) => event.preventDefault();
  input.addEventListener("blur", closeMenu);
  input.addEventListener("input", () => {
    closeMenu();
    timer = setTimeout(openMenu, DEBOUNCE_MILLISECONDS);
  });
  input.addEventListener("keydown", (event) => {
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

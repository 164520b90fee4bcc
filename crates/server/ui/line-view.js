// The list of a filter's lines.

import { createElement, getElement, highlightText } from "./dom.js";
import { addMilliseconds, formatRowTime, getPreview } from "./format.js";
import { fetchContext, showInspector } from "./inspector.js";
import { List } from "./list.js";
import { navigate, readUrl } from "./url.js";

/** @import { Line, Result } from "./records" */

export class LineView {
  /** @type {List<Line>} */
  list;
  #inspect;
  #signal;
  /** The line of the page's URL, until it is shown. */
  #linkedId = readUrl().line;

  /**
   * @param {RegExp | undefined} highlighter
   * @param {AbortSignal} signal
   */
  constructor(highlighter, signal) {
    this.#signal = signal;
    this.#inspect = (/** @type {Line} */ line) => {
      this.#linkedId = "";
      showInspector(line, highlighter, signal);
    };
    this.list = new List({
      label: "Lines",
      getKey: (line) => line.id,
      createRow: (line) => createLineRow(line, highlighter),
      select: this.#inspect,
    });
    getElement("results").replaceChildren(this.list.element);
  }

  /** @param {Result} result */
  async showRevision({ line: lines = [], summary }) {
    this.list.setItems(lines);
    const linked = lines.find((line) => line.id === this.#linkedId);
    if (linked) {
      this.#inspect(linked);
      this.list.revealItem(linked.id);
    } else if (this.#linkedId && summary.final) {
      await this.#findLinkedLine(summary.returned < summary.count.total);
    }
  }

  /** @param {boolean} isLimited The result has more lines than it lists. */
  async #findLinkedLine(isLimited) {
    const parameters = readUrl();
    const { time, until } = parameters;
    const radius = Math.floor((Date.parse(until) - Date.parse(time)) / 4);
    if (parameters.around && isLimited && radius > 0) {
      const window = { since: addMilliseconds(time, -radius), until: addMilliseconds(time, radius) };
      return navigate({ ...parameters, ...window }, "replaceState");
    }
    const result = await fetchContext(this.#linkedId, time, "0", this.#signal);
    const [line] = result.line ?? [];
    if (line) this.#inspect(line);
    getElement("link-note").textContent = line
      ? "The linked line is not among the listed results."
      : "The linked line cannot be opened: its node did not return it.";
  }
}

/**
 * @param {Line} line
 * @param {RegExp | undefined} highlighter
 */
function createLineRow(line, highlighter) {
  return createElement(
    "div",
    "row line",
    createElement("span", "time muted", formatRowTime(line.time)),
    createElement("span", `level level-${line.level}`, line.level ?? ""),
    createElement("span", "source muted", createElement("span", "service", `${line.service} `), line.node),
    createElement("span", "text", highlightText(getPreview(line), highlighter)),
  );
}

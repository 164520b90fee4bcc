// The list of a filter's lines.

import { createElement, getElement, highlightText } from "./dom.js";
import { addMilliseconds, cleanText, formatRowTime, getPreview } from "./format.js";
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
    this.list.element.classList.toggle(
      "one-node",
      lines.every(({ node }) => node === lines[0].node),
    );
    this.list.setItems(lines);
    const linked = lines.find((line) => line.id === this.#linkedId);
    if (linked) {
      this.#inspect(linked);
      this.list.revealItem(linked.id);
    } else if (this.#linkedId && summary.final) {
      await this.#findLinkedLine(summary.returned < summary.count.total);
    }
  }

  /** Opens the line of the page's URL, if any, in a list that has no revisions. */
  async openLinkedLine() {
    if (this.#linkedId) await this.#findLinkedLine(false, "");
  }

  /**
   * @param {boolean} isLimited The result has more lines than it lists.
   * @param {string} note Is shown with the line.
   */
  async #findLinkedLine(isLimited, note = "The linked line is not among the listed results.") {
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
      ? note
      : "The linked line cannot be opened: its node did not return it.";
  }
}

/**
 * @param {Line} line
 * @param {RegExp | undefined} highlighter
 */
function createLineRow(line, highlighter) {
  const preview = getPreview(line);
  const row = createElement(
    "div",
    "row line",
    createElement("span", "time muted", formatRowTime(line.time)),
    createElement("span", `level level-${line.level}`, line.level ?? ""),
    createElement(
      "span",
      "source muted",
      createElement("span", "service", `${line.service} `),
      createElement("span", "node", line.node),
    ),
    createElement("span", "text", highlightText(preview, highlighter)),
  );
  row.title = `${cleanText(line.service)} on ${line.node}\n${preview}`;
  return row;
}

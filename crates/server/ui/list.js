// A scrolling list that creates elements only for the visible items.

import { createElement } from "./dom.js";

/** Set in style.css too. */
const ROW_HEIGHT = 22;
const EXTRA_ROW_COUNT = 20;
const PAGE_ROW_COUNT = 10;

/**
 * The list itself has the focus, not a row, so scrolling never loses it. The arrow keys move the selection.
 * @template Item
 */
export class List {
  #content = createElement("div", "");
  element = createElement("div", "list", this.#content);
  /** @type {Item[]} */
  items = [];
  /** @type {string | undefined} */
  #selectedKey;
  /** The rows in the document. They are reused, since replacing one ends a selection of its text. @type {Map<Item, HTMLElement>} */
  #rows = new Map();
  #options;
  #rowHeight;
  /** A click is lost if its row is replaced between the press and the release. */
  #isPressed = false;

  /**
   * @param {object} options
   * @param {string} options.label
   * @param {number} [options.lineCount] The lines of text in a row.
   * @param {(item: Item) => string} options.getKey
   * @param {(item: Item) => HTMLElement} options.createRow
   * @param {(item: Item) => void} options.select Called when the user selects an item.
   */
  constructor(options) {
    this.#options = options;
    this.#rowHeight = ROW_HEIGHT * (options.lineCount ?? 1);
    Object.assign(this.element, { tabIndex: 0, role: "listbox", ariaLabel: options.label });
    this.element.onscroll = () => this.#renderRows();
    this.element.onkeydown = (event) => this.#handleKey(event);
    this.#content.onpointerdown = () => {
      this.#isPressed = true;
    };
    this.#content.onclick =
      this.#content.onauxclick =
      this.#content.onpointercancel =
      this.#content.onpointerleave =
        (/** @type {MouseEvent} */ event) => {
          // A finger leaves before its click.
          if (!this.#isPressed || (event.type === "pointerleave" && event.buttons === 0)) return;
          this.#isPressed = false;
          this.#renderRows();
        };
  }

  /**
   * Replaces the items. The row that the user is reading stays where it is on the screen.
   * @param {Item[]} items
   */
  setItems(items) {
    const { scrollTop, clientHeight } = this.element;
    const selected = this.#findIndex(this.#selectedKey);
    const selectedTop = selected * this.#rowHeight - scrollTop;
    const isSelectedVisible = selected >= 0 && selectedTop >= 0 && selectedTop < clientHeight;
    const anchor = isSelectedVisible
      ? selected
      : scrollTop > 0
        ? Math.floor(scrollTop / this.#rowHeight)
        : -1;
    const anchorKey = this.items[anchor] && this.#options.getKey(this.items[anchor]);
    this.items = items;
    this.#content.style.height = `${items.length * this.#rowHeight}px`;
    const newAnchor = this.#findIndex(anchorKey);
    if (newAnchor >= 0) this.element.scrollTop = scrollTop + (newAnchor - anchor) * this.#rowHeight;
    this.#renderRows();
  }

  /**
   * Marks an item and scrolls it to the middle, unless it is visible. The list must be in the document.
   * @param {string} key
   */
  revealItem(key) {
    this.#selectedKey = key;
    const top = this.#findIndex(key) * this.#rowHeight;
    const { scrollTop, clientHeight } = this.element;
    if (top >= 0 && (top < scrollTop || top + this.#rowHeight > scrollTop + clientHeight)) {
      this.element.scrollTop = top - (clientHeight - this.#rowHeight) / 2;
    }
    this.#renderRows();
  }

  /** @param {string | undefined} key */
  #findIndex(key) {
    return key === undefined ? -1 : this.items.findIndex((item) => this.#options.getKey(item) === key);
  }

  /** @param {Item} item */
  #selectItem(item) {
    this.#options.select(item);
    // The selection can open a panel, which makes the list shorter.
    this.revealItem(this.#options.getKey(item));
  }

  /** @param {KeyboardEvent} event */
  #handleKey(event) {
    /** @type {Record<string, number>} */
    const steps = {
      ArrowDown: 1,
      ArrowUp: -1,
      PageDown: PAGE_ROW_COUNT,
      PageUp: -PAGE_ROW_COUNT,
      End: Infinity,
      Home: -Infinity,
      Enter: 0,
    };
    if (!(event.key in steps) || this.items.length === 0) return;
    event.preventDefault();
    const index = this.#findIndex(this.#selectedKey) + steps[event.key];
    this.#selectItem(this.items[Math.max(0, Math.min(index, this.items.length - 1))]);
  }

  #renderRows() {
    if (this.#isPressed) return;
    const start = Math.max(0, Math.floor(this.element.scrollTop / this.#rowHeight) - EXTRA_ROW_COUNT);
    const end = start + Math.ceil(window.innerHeight / this.#rowHeight) + 2 * EXTRA_ROW_COUNT;
    const rows = new Map(
      this.items.slice(start, end).map((item) => [item, this.#rows.get(item) ?? this.#createRow(item)]),
    );
    for (const [item, row] of this.#rows) if (!rows.has(item)) row.remove();
    this.#rows = rows;
    this.#content.style.paddingTop = `${start * this.#rowHeight}px`;
    let next = this.#content.firstElementChild;
    for (const [item, row] of rows) {
      if (row === next) next = row.nextElementSibling;
      else this.#content.insertBefore(row, next);
      const isSelected = this.#options.getKey(item) === this.#selectedKey;
      row.ariaSelected = String(isSelected);
      if (isSelected) this.element.ariaActiveDescendantElement = row;
    }
  }

  /** @param {Item} item */
  #createRow(item) {
    const row = Object.assign(this.#options.createRow(item), { role: "option" });
    // A drag that selects text ends with a click too.
    row.onclick = () => {
      const selection = getSelection();
      if (!selection || selection.isCollapsed || !row.contains(selection.focusNode)) this.#selectItem(item);
    };
    return row;
  }
}

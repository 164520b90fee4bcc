// Builds elements. Strings always become text nodes, so log content is never parsed as HTML.

const ROW_HEIGHT = 22;
const EXTRA_ROW_COUNT = 20;

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * A link to the page for another query.
 * @param {string} text
 * @param {Record<string, string>} parameters
 */
export function createLink(text, parameters) {
  const link = createElement("a", "", text);
  link.href = `?${new URLSearchParams(parameters)}`;
  return link;
}

/**
 * A scrolling list that creates elements only for the visible items.
 * @template Item
 * @param {Item[]} items
 * @param {(item: Item) => HTMLElement} createRow
 * @param {(item: Item) => void} select
 * @param {Item} [selectedItem]
 */
export function createList(items, createRow, select, selectedItem) {
  const content = createElement("div", "");
  const list = createElement("div", "list", content);
  content.style.height = `${items.length * ROW_HEIGHT}px`;
  let selected = selectedItem;
  const renderRows = () => {
    const start = Math.max(0, Math.floor(list.scrollTop / ROW_HEIGHT) - EXTRA_ROW_COUNT);
    const end = start + Math.ceil(window.innerHeight / ROW_HEIGHT) + 2 * EXTRA_ROW_COUNT;
    const rows = items.slice(start, end).map((item) => {
      const row = createRow(item);
      row.classList.toggle("selected", item === selected);
      row.onclick = () => {
        selected = item;
        content.querySelector(".selected")?.classList.remove("selected");
        row.classList.add("selected");
        select(item);
      };
      return row;
    });
    content.style.paddingTop = `${start * ROW_HEIGHT}px`;
    content.replaceChildren(...rows);
  };
  list.onscroll = renderRows;
  renderRows();
  return list;
}

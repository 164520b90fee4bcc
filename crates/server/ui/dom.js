// Builds elements. Strings always become text nodes, so log content is never parsed as HTML.

const REFRESH_MILLISECONDS = 10_000;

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

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 * @param {...(Node | string)} children
 */
export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, String(value));
  element.append(...children);
  return element;
}

/** @param {string} id */
export function getElement(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @param {string} text
 * @param {(button: HTMLButtonElement) => unknown} action
 * @param {string} [className]
 */
export function createButton(text, action, className = "") {
  const button = createElement("button", className, text);
  button.type = "button";
  button.onclick = () => Promise.resolve(action(button)).catch(showError);
  return button;
}

/**
 * `text` with a `mark` around each match of `highlighter`, which has one capture group.
 * @param {string} text
 * @param {RegExp | undefined} highlighter
 */
export function highlightText(text, highlighter) {
  const parts = highlighter ? text.split(highlighter) : [text];
  const fragment = new DocumentFragment();
  for (const [index, part] of parts.entries())
    fragment.append(index % 2 ? createElement("mark", "", part) : part);
  return fragment;
}

/** @param {Error} error */
export function showError(error) {
  if (error.name === "AbortError") return;
  getElement("error").textContent = error.message;
  getElement("error").dataset.name = error.name;
  getElement("error").hidden = false;
}

/**
 * Calls `refresh` at once, and then at intervals while the tab is visible, until `signal` ends that.
 * @param {() => Promise<void>} refresh
 * @param {AbortSignal} signal
 */
export async function refreshWhileVisible(refresh, signal) {
  while (!signal.aborted) {
    await refresh();
    await new Promise((resolve) => setTimeout(resolve, REFRESH_MILLISECONDS));
    if (document.hidden)
      await new Promise((resolve) => document.addEventListener("visibilitychange", resolve, { once: true }));
  }
}

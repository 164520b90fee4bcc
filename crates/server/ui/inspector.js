// One event: its decoded fields, its exact text, its neighbours in its file, and links to related queries.

import { decodeFields, runQuery } from "./api.js";
import { createButton, createElement, getElement, highlightText, showError } from "./dom.js";
import { addMilliseconds, cleanText, formatQuantity, getText } from "./format.js";
import {
  escapeRegex,
  formatExactTerm,
  formatTerm,
  getLoggedName,
  narrowQuery,
  quoteValue,
} from "./query-text.js";
import { createCoverageNote } from "./summary.js";
import { createLink, readUrl, updateUrl } from "./url.js";

/** @import { Field, Line } from "./records" */

const CONTEXT_LINE_COUNT = "20";
const NEARBY_MILLISECONDS = 2000;
const NEARBY_LIMIT = "10000";
/** A filter for a longer value may not fit in a URL. */
const MAX_FILTER_LENGTH = 4096;
/** The most names that `fields` takes in one search. */
const MAX_COLUMN_COUNT = 64;
/** The start of a line's text that a search for the line tests. */
const MAX_PREFIX_LENGTH = 200;
const MAX_INLINE_VALUE_LENGTH = 40;
const INITIAL_TEXT_LENGTH = 10_000;
const FIELD_PAGE_SIZE = 300;

/**
 * @param {Line} line
 * @param {RegExp | undefined} highlighter
 * @param {AbortSignal} signal
 * @param {boolean} [needsMargin] See `narrowQuery`.
 */
export function showInspector(line, highlighter, signal, needsMargin = false) {
  const linked = readUrl();
  const hasContext = linked.line === line.id && Boolean(linked.context);
  updateUrl({ line: line.id, time: line.time, context: "" });
  const text = getText(line);
  const fields = Object.assign(createElement("div", "fields"), { ariaBusy: "true" });
  const body = createElement(
    "div",
    "scroll",
    createTextBlock("message", line.message, highlighter),
    fields,
    createElement("pre", "muted", `${line.node}:${line.path} at byte ${line.offset} · ${line.time}`),
    createTextBlock("raw muted", text),
  );
  const nearby = {
    query: formatTerm("node", line.node),
    since: addMilliseconds(line.time, -NEARBY_MILLISECONDS),
    until: addMilliseconds(line.time, NEARBY_MILLISECONDS),
    limit: NEARBY_LIMIT,
    line: line.id,
    time: line.time,
    around: "true",
  };
  const details = [...body.children];
  const toggleContext = async (/** @type {HTMLElement} */ button) => {
    const isShown = button.ariaPressed !== "true";
    button.ariaPressed = String(isShown);
    updateUrl({ context: isShown ? "true" : "" });
    const context = createElement("div", "context");
    body.replaceChildren(...(isShown ? [context] : details));
    if (isShown) await showContext(line, context, signal);
  };
  const contextButton = createButton("Context", toggleContext);
  const header = createElement(
    "header",
    "",
    contextButton,
    createCopyButton("Copy", text),
    createLink("This node, ±2 s", nearby),
    line.trace_id ? createLink("Timeline", { query: line.trace_id, command: "trace" }) : "",
    createButton("Close", closeInspector),
  );
  getElement("inspector").replaceChildren(header, body);
  // On a phone, the page scrolls.
  body.scrollIntoView({ block: "nearest" });
  if (hasContext) toggleContext(contextButton).catch(showError);
  const { node, service, level, trace_id } = line;
  for (const [name, value] of Object.entries({ node, service, level, trace_id })) {
    const format = name === "service" ? formatExactTerm : formatTerm;
    if (value) fields.append(createFieldRow({ name, value }, format(name, value), needsMargin));
  }
  decodeFields(text, signal)
    .then((decoded) => (decoded.length > 0 ? decoded : fetchColumns(line, signal).catch(() => [])))
    .then((decoded) => appendFieldRows(fields, decoded, needsMargin))
    .catch(showError)
    .finally(() => {
      fields.ariaBusy = "false";
    });
}

/**
 * Appends the first of `fields` to `list`, and a button for the next ones.
 * @param {HTMLElement} list
 * @param {Field[]} fields
 * @param {boolean} needsMargin
 */
function appendFieldRows(list, fields, needsMargin) {
  for (const field of fields.slice(0, FIELD_PAGE_SIZE)) {
    list.append(createFieldRow(field, formatExactTerm(getLoggedName(field.name), field.value), needsMargin));
  }
  const rest = fields.slice(FIELD_PAGE_SIZE);
  const showMore = (/** @type {HTMLElement} */ button) => {
    button.remove();
    appendFieldRows(list, rest, needsMargin);
  };
  if (rest.length > 0)
    list.append(createButton(`Show more of ${formatQuantity(rest.length, "further field")}`, showMore));
}

/**
 * The start of `text`, and a button that doubles it. The layout of a whole long text takes seconds.
 * @param {string} className
 * @param {string} text
 * @param {RegExp} [highlighter]
 */
function createTextBlock(className, text, highlighter) {
  const block = createElement("pre", className);
  const cleaned = cleanText(text);
  const showText = (/** @type {number} */ length) => {
    block.replaceChildren(highlightText(cleaned.slice(0, length), highlighter));
    if (length >= cleaned.length) return;
    const label = `Show more of ${formatQuantity(cleaned.length - length, "further character")}`;
    block.append(createButton(label, () => showText(2 * length)));
  };
  showText(INITIAL_TEXT_LENGTH);
  return block;
}

export function closeInspector() {
  updateUrl({ line: "", time: "", context: "" });
  getElement("inspector").replaceChildren();
}

/**
 * The events around a line. Only its node is asked, so no other node delays them.
 * @param {string} id `node,generation,offset`.
 * @param {string} time
 * @param {string} context The number of events on each side.
 * @param {AbortSignal} signal
 */
export function fetchContext(id, time, context, signal) {
  const nodes = formatTerm("node", id.split(",").slice(0, -2).join(","));
  return runQuery("context", { query: id, time, context, nodes }, signal);
}

/**
 * Asks the node of `line` for its fields. Those of a CSV or IIS row are named only by its file's header.
 * @param {Line} line
 * @param {AbortSignal} signal
 * @returns {Promise<Field[]>}
 */
async function fetchColumns(line, signal) {
  const prefix = getText(line)
    .slice(0, MAX_PREFIX_LENGTH)
    .split(/[^ -~]/, 1)[0];
  const parameters = {
    query: `${formatTerm("node", line.node)} ~${quoteValue(escapeRegex(prefix))}`,
    since: line.time,
    until: addMilliseconds(line.time, 1),
    limit: "1000",
  };
  const { row: rows = [] } = await runQuery("fields", parameters, signal);
  const names = rows.map(({ group }) => `.${group.field}`).filter((name) => !name.includes(","));
  const columns = [];
  while (names.length > 0) {
    const fields = names.splice(0, MAX_COLUMN_COUNT).join(",");
    const { line: lines = [] } = await runQuery("search", { ...parameters, fields }, signal);
    columns.push(...Object.entries(lines.find(({ id }) => id === line.id)?.fields ?? {}));
  }
  const shownValues = [null, line.message, line.trace_id];
  return columns
    .filter(
      ([name, value]) => !shownValues.includes(value) && ![".time", ".level", ".message"].includes(name),
    )
    .map(([name, value]) => ({ name: name.slice(1), value: String(value) }));
}

/**
 * @param {string} label
 * @param {string} text
 */
function createCopyButton(label, text) {
  return createButton(label, async (button) => {
    await navigator.clipboard.writeText(text);
    button.textContent = "Copied";
  });
}

/**
 * @param {Field} field
 * @param {string} term The filter for the events that have it.
 * @param {boolean} needsMargin
 */
function createFieldRow({ name, value }, term, needsMargin) {
  const createFilterLink = (/** @type {string} */ text, /** @type {boolean} */ isExcluded) =>
    term.length > MAX_FILTER_LENGTH ? "" : createLink(text, narrowQuery(term, isExcluded, needsMargin));
  return createElement(
    "div",
    value.length > MAX_INLINE_VALUE_LENGTH || value.includes("\n") ? "field long" : "field",
    createElement("span", "muted", cleanText(name)),
    createTextBlock("", value),
    createFilterLink("filter", false),
    createFilterLink("exclude", true),
    createCopyButton("copy", value),
  );
}

/**
 * Each file's lines by offset, and the files of a rotation by their oldest line. An ID is `node,generation,offset`.
 * @param {Line[]} lines Newest first.
 */
function sortByPosition(lines) {
  const files = Map.groupBy(lines.toReversed(), ({ id }) => id.slice(0, id.lastIndexOf(",")));
  return [...files.values()]
    .sort(compareFiles)
    .flatMap((file) => file.sort((left, right) => (left.id < right.id ? -1 : 1)));
}

/**
 * If their times tie, the context enters the later file at its first line. If it has both whole, the live file's name
 * is the shorter one.
 * @param {Line[]} left Oldest first.
 * @param {Line[]} right
 */
function compareFiles(left, right) {
  const [leftKey, rightKey] = [left, right].map((file) => [
    file[0].time,
    file[file.length - 1].time,
    file.some(({ id }) => /,0+$/.test(id)),
    -file[0].path.length,
  ]);
  const index = leftKey.findIndex((value, position) => value !== rightKey[position]);
  if (index < 0) return 0;
  return leftKey[index] < rightKey[index] ? -1 : 1;
}

/**
 * @param {Line} line
 * @param {HTMLElement} body
 * @param {AbortSignal} signal
 */
async function showContext(line, body, signal) {
  body.replaceChildren(createElement("div", "muted waiting", `Waiting for ${line.node}`));
  const { line: lines = [], summary } = await fetchContext(
    line.id,
    line.time,
    CONTEXT_LINE_COUNT,
    signal,
  ).finally(() => body.replaceChildren());
  const blocks = sortByPosition(lines).map((other) =>
    createTextBlock(other.id === line.id ? "matched" : "", getText(other)),
  );
  body.replaceChildren(createCoverageNote(summary), ...blocks);
  body.querySelector(".matched")?.scrollIntoView({ block: "center" });
}

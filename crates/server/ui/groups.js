// The groups beside the results. Each can be opened and excluded.

import { loadRows } from "./aggregates.js";
import { createButton, createElement } from "./dom.js";
import { exportTable } from "./export.js";
import { addGroupFilter, createFacet, limitWait, listGroupCandidates } from "./facets.js";
import { formatCount, formatGroup, formatQuantity, formatShare } from "./format.js";
import { getValueFormat } from "./metrics.js";
import { navigate, readUrl } from "./url.js";

/** @import { ChartQueries } from "./chart-queries.js" */
/** @import { Figures, Result, Row, TimeWindow } from "./records" */
/** @import { RowLinks } from "./row-links.js" */
/** @import { Parameters } from "./url.js" */

/**
 * A row's share, percentiles and distinct values, as far as it has them.
 * @param {Figures} figures
 * @param {string} command
 */
function listFigures({ share, value, distinct, distinct_exact }, command) {
  const formatValue = getValueFormat(command);
  return [
    share && share.fraction !== null ? `share ${formatShare(share.fraction)}` : [],
    value?.count ? `p50 ${formatValue(value.p50)} · p99 ${formatValue(value.p99)}` : [],
    distinct === undefined ? [] : `${distinct_exact === false ? "≈" : ""}${formatCount(distinct)} distinct`,
  ].flat();
}

/** @param {Figures} figures */
function formatRowCount({ count, partial }) {
  return `${formatCount(count)}${partial ? "?" : ""}`;
}

/**
 * The lines with the figures of `row`, and with those of its earlier period.
 * @param {Row} row
 * @param {string} command
 */
function createDetails(row, command) {
  return [
    listFigures(row, command),
    row.previous ? [`earlier ${formatRowCount(row.previous)}`, ...listFigures(row.previous, command)] : [],
  ].flatMap((texts) => (texts.length > 0 ? createElement("div", "details muted", texts.join(" · ")) : []));
}

/**
 * The control that orders the groups of `stats`.
 * @param {Parameters} changes
 */
function createSortSelect({ share, value, sort }) {
  const names = [
    "count",
    share ? "share" : [],
    value ? ["p50", "p90", "p95", "p99", "max", "sum"] : [],
  ].flat();
  const select = createElement(
    "select",
    "",
    ...names.map((name) => new Option(`highest ${name} first`, name)),
  );
  Object.assign(select, { value: sort || "count", ariaLabel: "Order of the groups" });
  select.onchange = () => navigate({ ...readUrl(), sort: select.value === "count" ? "" : select.value });
  return names.length > 1 ? select : "";
}

/**
 * @param {ChartQueries} queries
 * @param {RowLinks} links
 * @param {object} panel
 * @param {string} panel.id
 * @param {string} panel.title
 * @param {number} panel.limit
 * @param {Parameters} panel.changes The parameters of `stats`, with `by`.
 * @param {TimeWindow} axis
 */
export function showGroups(queries, links, { id, title, limit, changes }, axis) {
  const isSearch = queries.command === "search";
  const command = isSearch ? "stats" : "traces";
  const top = String(limit + 1);
  /** @type {(row: Row, result: Result, isLast: boolean) => HTMLElement} */
  const createGroup = (row, { row: rows = [], summary: { count } }, isLast) => {
    const name = formatGroup(row.group, changes.by);
    const figures = [formatRowCount(row), formatShare(row.count / (count.total || 1))];
    const details = createDetails(row, queries.command);
    if (!isLast || row.count === 0)
      return createElement("div", "group", createFacet(name, figures), ...details);
    const candidates = listGroupCandidates(queries.command, queries.query.query, row, rows, count.total);
    const getRowCount = (/** @type {Result} */ { row: others = [] }) =>
      others.find((other) => JSON.stringify(other.group) === JSON.stringify(row.group))?.count;
    const exact = links.findCandidate(command, { by: changes.by, top }, candidates, row.count, getRowCount);
    /** @type {(isExcluded: boolean) => Parameters} */
    const getGroupTarget = (isExcluded) => ({
      ...queries.getTarget(queries.query.query),
      group: addGroupFilter(queries.query, row, isExcluded),
    });
    const target = exact.then((candidate) => {
      if (candidate) return queries.getTarget(candidate.query);
      return isSearch ? undefined : getGroupTarget(false);
    });
    /** @type {(query: string, expected: string) => void} */
    const openNearest = (query, expected) => {
      const note = `${expected} This is the nearest query, and its results may differ: it tests every value that a line has.`;
      navigate(queries.getTarget(query), "pushState", note);
    };
    const facet = createFacet(name, figures, target, () =>
      isSearch
        ? openNearest(candidates[0].query, `The group ${name} had ${formatQuantity(row.count, "line")}.`)
        : navigate(getGroupTarget(false)),
    );
    const excludeGroup = async () => {
      const candidate = await limitWait(exact);
      const { exclusion } = candidate ?? candidates[0];
      const restCount = count.total - row.count;
      const isExact = candidate && (await limitWait(links.hasCount(exclusion, restCount)));
      if (queries.signal.aborted) return;
      if (isExact) navigate(queries.getTarget(exclusion));
      else if (!isSearch) navigate(getGroupTarget(true));
      else
        openNearest(exclusion, `Without the group ${name}, there were ${formatQuantity(restCount, "line")}.`);
    };
    const exclude = createButton("×", excludeGroup, "exclude");
    exclude.title = exclude.ariaLabel = `Exclude ${name}`;
    return createElement("div", "group", facet, exclude, ...details);
  };
  const saveGroups = () => {
    const { by, value, offset } = changes;
    /** @type {Parameters} */
    const parameters = isSearch
      ? { ...changes, since: offset ? axis.since : queries.query.since }
      : { by, value };
    return exportTable(command, { ...queries.query, ...parameters });
  };
  return queries.showChart(
    id,
    title,
    (listener) => loadRows(queries, { ...changes, top }, axis, listener),
    (result, isLast) => {
      const { row: rows = [] } = result;
      if (rows.length === 0) return [];
      const selection = changes.sort ? `groups with the highest ${changes.sort}` : "largest groups";
      const controls = [isSearch ? createSortSelect(changes) : "", createButton("CSV", saveGroups)];
      return [
        id === "groups" ? createElement("div", "group-controls", ...controls) : "",
        ...rows.slice(0, limit).map((row) => createGroup(row, result, isLast)),
        rows.length > limit
          ? createElement("div", "muted", `Only the ${limit} ${selection} are listed.`)
          : "",
      ];
    },
  );
}

/**
 * Shows the share, the percentiles and the distinct values of the whole window.
 * @param {ChartQueries} queries
 * @param {Parameters} changes The parameters of `stats`, without `by`.
 * @param {TimeWindow} axis
 */
export function showTotals(queries, changes, axis) {
  const subjects = [changes.share, changes.value, changes.distinct].filter(Boolean).join(" · ");
  return queries.showChart(
    "groups",
    `In the whole window: ${subjects}`,
    (listener) => loadRows(queries, changes, axis, listener),
    ({ row: rows = [] }) =>
      rows.map((row) =>
        createElement(
          "div",
          "group",
          createFacet("all results", [formatRowCount(row)]),
          ...createDetails(row, queries.command),
        ),
      ),
  );
}

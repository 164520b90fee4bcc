// What stands beside the results: the charts over time, and the lists that point to a cause.

import { loadRows } from "./aggregates.js";
import { getElement, showError } from "./dom.js";
import { createFacet, ERROR_PREFIX } from "./facets.js";
import { formatShare, parseDuration } from "./format.js";
import { showGroups, showTotals } from "./groups.js";
import { chooseStep, createHistogram, TimeGrid } from "./histogram.js";
import { showMessages } from "./messages.js";
import { createMetrics } from "./metrics.js";
import { addFilter } from "./query-text.js";
import { findFleetStart, markRises } from "./rise-marks.js";
import { RowLinks } from "./row-links.js";
import { readUrl } from "./url.js";

/** @import { ChartQueries } from "./chart-queries.js" */
/** @import { Difference, TimeWindow } from "./records" */
/** @import { Parameters } from "./url.js" */

const DEFAULT_GROUP_COUNT = 20;
const MAX_CAUSE_COUNT = 6;
/** The number of groups that have a line in a chart. style.css has as many colors. */
const MAX_SERIES_COUNT = 5;
/** The mean number of results that a point of a share or a percentile should have. */
const RESULTS_PER_POINT = 30;
const COMPARE_LIMITS = { limit: String(MAX_CAUSE_COUNT), timeout: "10s" };

/**
 * @param {ChartQueries} queries
 * @param {RowLinks} links
 */
function showDifferences(queries, links) {
  const createRow = (/** @type {Difference} */ difference, /** @type {boolean} */ isLast) => {
    const { filter, share, baseline_share } = difference;
    const figures = [`${formatShare(share)} vs ${formatShare(baseline_share)}`];
    if (queries.command === "search") {
      return createFacet(
        filter,
        figures,
        queries.getTarget(addFilter("search", queries.query.query, filter)),
      );
    }
    return createFacet(
      filter,
      figures,
      isLast ? links.enqueueCheck(() => links.findDifferenceTarget(filter)) : undefined,
    );
  };
  return queries.showChart(
    "differences",
    "What is different",
    (listener) => queries.runQuery("compare", COMPARE_LIMITS, listener),
    ({ difference: differences = [] }, isLast) => differences.map((row) => createRow(row, isLast)),
  );
}

/**
 * Shows the charts of one revision of the page's result. The histogram comes first, and is not slowed by the others.
 * @param {ChartQueries} queries
 * @param {TimeWindow} axis The query's window with absolute bounds.
 * @param {() => void} includeNodes Called if the histogram has nodes that the result lacks.
 */
export async function showCharts(queries, axis, includeNodes) {
  const { by, share, value, offset, sort, distinct, top, step: preferredStep } = readUrl();
  const isSearch = queries.command === "search";
  const links = new RowLinks(queries);
  // The earlier period of traces is a query of its own, whose buckets must line up.
  const traceOffset = isSearch ? 0 : parseDuration(offset);
  const step = chooseStep(axis, parseDuration(preferredStep), traceOffset);
  const buckets = { since: axis.since, step: `${step}ms` };
  const createZoom =
    (/** @type {TimeGrid} */ grid) => (/** @type {number} */ first, /** @type {number} */ end) => {
      const window = { since: grid.getTime(first), until: grid.getTime(end) };
      const count = grid.rows.slice(first, end).reduce((sum, row) => sum + (row?.count ?? 0), 0);
      links.openWindow(axis, window, count, end === first + 1).catch(showError);
    };
  /** @type {PromiseWithResolvers<TimeGrid | undefined>} */
  const firstGrid = Promise.withResolvers();
  const fleetStart = firstGrid.promise.then((grid) => grid && findFleetStart(queries, grid));
  getElement("histogram").ariaBusy = "true";
  queries
    .showChart(
      "histogram",
      "",
      (listener) => loadRows(queries, { ...buckets, offset }, axis, listener),
      ({ row: rows = [], summary }, isLast) => {
        const grid = new TimeGrid(axis, step, rows);
        if (isLast || summary.final) firstGrid.resolve(grid);
        return createHistogram(grid, createZoom(grid));
      },
    )
    .then(async (result) => {
      firstGrid.resolve(undefined);
      if (result && queries.listAddedNodes(result.summary).length > 0) includeNodes();
      if (result) {
        const bars = new TimeGrid(axis, step, result.row ?? []);
        await markRises(queries, bars, result.summary, createZoom, fleetStart);
      }
      if (!queries.signal.aborted) getElement("histogram").ariaBusy = "false";
    })
    .catch(showError);
  /** @type {Parameters} */
  const figures = { by, share, value, offset };
  const sortNeeds = sort === "share" ? share : sort !== "duration" && value;
  if (isSearch) Object.assign(figures, { distinct, sort: by && sortNeeds ? sort : "" });
  const limit = Number(top) || DEFAULT_GROUP_COUNT;
  if (by) showGroups(queries, links, { id: "groups", title: `By ${by}`, limit, changes: figures }, axis);
  else if (share || value || figures.distinct) showTotals(queries, figures, axis);
  const seriesCount = by ? MAX_SERIES_COUNT : 1;
  const maxPointCount = queries.summary.count.total / seriesCount / RESULTS_PER_POINT;
  const countGrid = await firstGrid.promise;
  const grid = countGrid?.mergeBuckets(preferredStep ? Infinity : maxPointCount, traceOffset);
  if (grid && (share || value)) {
    const changes = {
      ...figures,
      since: axis.since,
      step: `${grid.step}ms`,
      distinct: "",
      top: by && String(seriesCount),
    };
    queries.showChart(
      "metrics",
      "",
      (listener) => loadRows(queries, changes, axis, listener),
      ({ row: rows = [] }) => createMetrics(rows, figures, queries.command, grid, createZoom(grid)),
    );
  }
  if (queries.summary.count.total === 0) return;
  const logStart = countGrid?.getTime(countGrid.findFirstLoggedIndex(queries.summary)) ?? axis.since;
  const origins = { id: "origins", title: "Where errors begin", limit: MAX_CAUSE_COUNT };
  await Promise.all([
    isSearch || showGroups(queries, links, { ...origins, changes: { by: `${ERROR_PREFIX}service` } }, axis),
    showDifferences(queries, links),
    showMessages(queries, links, { ...axis, since: logStart }, await fleetStart),
  ]);
}

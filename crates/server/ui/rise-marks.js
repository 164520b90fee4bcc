// Marks on the histogram where the rate rose.

import { createButton, getElement } from "./dom.js";
import { formatNumber, formatTime } from "./format.js";
import { chooseStep, TimeGrid } from "./histogram.js";
import { findRises } from "./rise.js";
import { findMedianLogStart, isNearGapEnd, listLogStarts, listNodes } from "./summary.js";

/** @import { ChartQueries } from "./chart-queries.js" */
/** @import { Summary } from "./records" */
/** @import { Rise } from "./rise.js" */
/** @typedef {(first: number, end: number) => void} Zoom */

/** Two weeks in buckets of two minutes. */
const MAX_BUCKET_COUNT = 11_000;
/** A label for wider buckets states their width. */
const MIN_STEP_MILLISECONDS = 60_000;
const TIMEOUT = "10s";
/** The buckets on each side of a rise that a zoom to it keeps at least. */
const MARGIN_BUCKET_COUNT = 5;
/** A zoom to a long rise shows at most this share of the window of it. */
const MAX_ZOOMED_SHARE = 0.25;

/**
 * Counts again in narrower buckets, since a wide bar hides a short rise. Returns `bars` if that fails.
 * @param {ChartQueries} queries
 * @param {TimeGrid} bars
 */
async function loadFineGrid(queries, bars) {
  const { window } = bars;
  const step = Math.max(MIN_STEP_MILLISECONDS, chooseStep(window, Number.NaN, 0, MAX_BUCKET_COUNT));
  if (step >= bars.step) return bars;
  const changes = { since: window.since, step: `${step}ms`, timeout: TIMEOUT };
  const result = await queries
    .runQuery(queries.command === "search" ? "stats" : "traces", changes)
    .catch(() => undefined);
  const isUsable = result && !["truncated", "refused"].includes(result.summary.status);
  return isUsable ? new TimeGrid(window, step, result.row ?? []) : bars;
}

/**
 * The time before which most nodes have no events at all, if `grid` has matches of the others there. A deployment also
 * starts logs on most nodes, but those have older ones.
 * @param {ChartQueries} queries
 * @param {TimeGrid} grid
 */
export async function findFleetStart(queries, grid) {
  const until = findMedianLogStart(queries.summary);
  const firstEnd = grid.getTime(grid.findFirstLoggedIndex(queries.summary) + 1);
  if (!until || Date.parse(until) < Date.parse(firstEnd)) return undefined;
  const nodeCount = listNodes(queries.summary, "complete", "partial").length;
  const changes = { query: "*", until, by: "node", timeout: TIMEOUT };
  const result = await queries.runQuery("stats", changes).catch(() => undefined);
  const isUsable = result && !["truncated", "refused"].includes(result.summary.status);
  return isUsable && 2 * (result.row?.length ?? 0) < nodeCount ? until : undefined;
}

/**
 * The steepest rise and the latest one. The end of a gap in the coverage is no rise.
 * @param {TimeGrid} grid
 * @param {Summary[]} summaries
 * @param {string | undefined} fleetStart The rates before and after it are not compared.
 */
function chooseRises(grid, summaries, fleetStart) {
  // The first bucket with logs is usually cut.
  const firstIndex = Math.max(...summaries.map((summary) => grid.findFirstLoggedIndex(summary))) + 1;
  const splitIndex = Math.max(firstIndex - 1, fleetStart ? Math.floor(grid.getPosition(fleetStart)) : 0);
  const findPartRises = (/** @type {number} */ start, /** @type {number} */ partEnd) =>
    findRises(
      grid.rows.slice(start, partEnd).map((row) => row?.count ?? 0),
      grid.step,
    ).map(({ index, end, ratio }) => ({ index: start + index, end: start + end, ratio }));
  const rises = [...findPartRises(firstIndex, splitIndex), ...findPartRises(splitIndex + 1, grid.bucketCount)]
    .sort((left, right) => right.ratio - left.ratio || left.index - right.index)
    .filter(
      ({ index }) => !summaries.some((summary) => isNearGapEnd(summary, grid.getTime(index), grid.step)),
    )
    .filter(
      ({ index }) => !grid.isPartial(index - 1) || grid.isPartial(Math.min(index + 1, grid.bucketCount - 1)),
    );
  const latestIndex = Math.max(...rises.map(({ index }) => index));
  return rises.filter(({ index }, rank) => rank === 0 || index === latestIndex);
}

/**
 * @param {Rise} rise
 * @param {TimeGrid} grid
 * @param {Summary[]} summaries
 */
function describeRise({ index, ratio }, grid, summaries) {
  const time = grid.getTime(index);
  const isNear = (/** @type {string} */ start) => Math.abs(Date.parse(start) - Date.parse(time)) <= grid.step;
  const minutes = grid.step / 60_000;
  const resolution = minutes < 60 ? `${minutes} min` : `${minutes / 60} h`;
  const facts = [
    `rate rose ${Number.isFinite(ratio) ? `${formatNumber(ratio)}×` : "from 0"} at ${formatTime(time)}${grid.step > MIN_STEP_MILLISECONDS ? ` ± ${resolution}` : ""}`,
    grid.isPartial(index) ? "in the covered logs" : [],
    summaries.flatMap(listLogStarts).some(isNear) ? "where some logs start" : [],
  ];
  return facts.flat().join(", ");
}

/**
 * Adds a line and a label for each rise to the histogram of `bars`.
 * @param {ChartQueries} queries
 * @param {TimeGrid} bars
 * @param {Summary} summary That of the bars.
 * @param {(grid: TimeGrid) => Zoom} createZoom
 * @param {Promise<string | undefined>} loadingFleetStart From `findFleetStart`.
 */
export async function markRises(queries, bars, summary, createZoom, loadingFleetStart) {
  const [grid, fleetStart] = await Promise.all([loadFineGrid(queries, bars), loadingFleetStart]);
  if (queries.signal.aborted) return;
  const summaries = [summary, queries.summary];
  const histogram = getElement("histogram");
  for (const rise of chooseRises(grid, summaries, fleetStart)) {
    const position = bars.getPosition(grid.getTime(rise.index));
    const bucket = /** @type {HTMLElement} */ (histogram.querySelectorAll(".bucket")[Math.floor(position)]);
    bucket.classList.add("rise");
    bucket.style.setProperty("--rise-offset", `${100 * (position % 1)}%`);
    const length = Math.min(rise.end - rise.index, Math.ceil(MAX_ZOOMED_SHARE * grid.bucketCount));
    const margin = Math.max(MARGIN_BUCKET_COUNT, Math.ceil(length / 2));
    const zoomToRise = () =>
      createZoom(grid)(
        Math.max(0, rise.index - margin),
        Math.min(grid.bucketCount, rise.index + length + margin),
      );
    const label = createButton(describeRise(rise, grid, summaries), zoomToRise, "rise-label");
    histogram.querySelector(".axis > :last-child")?.before(label);
  }
}

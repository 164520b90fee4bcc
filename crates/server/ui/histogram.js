// Counts over time.

import { createElement } from "./dom.js";
import { formatCount, formatTime } from "./format.js";
import { findMedianLogStart } from "./summary.js";

/** @import { Row, Summary, TimeWindow } from "./records" */

const MAX_BUCKET_COUNT = 150;
/** The buckets may be this much narrower, so that their width divides an offset. */
const MAX_NARROWING_FACTOR = 4;
const MIN_MERGED_BUCKET_COUNT = 30;
const STEPS_IN_SECONDS = [0.01, 0.1, 1, 2, 5, 10, 30, 60, 120, 300, 600, 1800, 3600, 7200, 21600, 86400];

/**
 * The bucket width in milliseconds for a window.
 * @param {TimeWindow} window
 * @param {number} preferredStep That of a saved query, or NaN. It is used unless it makes too many buckets.
 * @param {number} offset A width that divides it is preferred, unless it is 0 or NaN.
 */
export function chooseStep({ since, until }, preferredStep, offset, maxBucketCount = MAX_BUCKET_COUNT) {
  const minStep = (Date.parse(until) - Date.parse(since)) / maxBucketCount;
  const steps = [preferredStep, ...STEPS_IN_SECONDS.map((seconds) => 1000 * seconds)].filter(
    (step) => step >= minStep,
  );
  const day = 86_400_000;
  const narrowerSteps = STEPS_IN_SECONDS.map((seconds) => 1000 * seconds)
    .filter((step) => offset > 0 && step >= minStep / MAX_NARROWING_FACTOR)
    .reverse();
  return (
    [...steps, ...narrowerSteps].find((step) => offset % step === 0) ??
    steps[0] ??
    Math.ceil(minStep / day) * day
  );
}

/** The buckets of a window, and the counts of the page's query in them. */
export class TimeGrid {
  #start;

  /**
   * @param {TimeWindow} window
   * @param {number} step In milliseconds.
   * @param {Row[]} rows
   */
  constructor(window, step, rows) {
    const origin = Date.parse(rows[0]?.time ?? window.since);
    this.#start = origin + Math.floor((Date.parse(window.since) - origin) / step) * step;
    this.window = window;
    this.step = step;
    this.bucketCount = Math.ceil((Date.parse(window.until) - this.#start) / step);
    this.rows = this.arrangeRows(rows);
  }

  /**
   * The first and the last bucket count only their part of the window, so they open only that part.
   * @param {number} index
   */
  getTime(index) {
    if (index === 0) return this.window.since;
    return index === this.bucketCount
      ? this.window.until
      : new Date(this.#start + index * this.step).toISOString();
  }

  /**
   * The index of the bucket that has `time`, plus the share of that bucket before it.
   * @param {string} time
   */
  getPosition(time) {
    return (Date.parse(time) - this.#start) / this.step;
  }

  /** @param {number} index */
  isPartial(index) {
    return Boolean(this.rows[index]?.partial);
  }

  /**
   * The first bucket after those that are empty because the logs do not reach back to them.
   * @param {Summary} summary
   */
  findFirstLoggedIndex(summary) {
    const logStart = Date.parse(findMedianLogStart(summary) ?? this.window.since);
    const isLogged = (/** @type {Row | undefined} */ row, /** @type {number} */ index) =>
      Boolean(row?.count) || Date.parse(this.getTime(index + 1)) > logStart;
    return Math.max(0, this.rows.findIndex(isLogged));
  }

  /**
   * A grid of wider buckets for shares and percentiles, which are noise in a bucket with few results.
   * @param {number} maxBucketCount
   * @param {number} offset The width divides it, unless it is 0 or NaN.
   */
  mergeBuckets(maxBucketCount, offset) {
    const minStep = (this.step * this.bucketCount) / Math.max(MIN_MERGED_BUCKET_COUNT, maxBucketCount);
    const step = STEPS_IN_SECONDS.map((seconds) => 1000 * seconds).find(
      (step) => step >= minStep && step % this.step === 0 && !(offset % step),
    );
    if (!step) return this;
    const getStart = (/** @type {Row} */ { time = "" }) => Math.floor(Date.parse(time) / step) * step;
    const rows = [
      ...Map.groupBy(
        this.rows.flatMap((row) => row ?? []),
        getStart,
      ),
    ].map(([start, parts]) => ({
      ...parts[0],
      time: new Date(start).toISOString(),
      count: parts.reduce((sum, { count }) => sum + count, 0),
      partial: parts.some(({ partial }) => partial),
    }));
    return new TimeGrid(this.window, step, rows);
  }

  /**
   * The row of each bucket.
   * @param {Row[]} rows
   */
  arrangeRows(rows) {
    // Daylight saving moves the start of a daily bucket by an hour.
    const getIndex = (/** @type {Row} */ { time = "" }) =>
      Math.round((Date.parse(time) - this.#start) / this.step);
    const rowsByIndex = new Map(rows.map((row) => [getIndex(row), row]));
    return Array.from({ length: this.bucketCount }, (_, index) => rowsByIndex.get(index));
  }
}

/**
 * A row of buckets in which a range can be selected.
 * @param {TimeGrid} grid
 * @param {string} label
 * @param {(first: number, end: number) => void} zoom Gets the selected range.
 * @param {(index: number) => HTMLElement} createBucket
 */
export function createBuckets(grid, label, zoom, createBucket) {
  const buckets = grid.rows.map((_, index) => createBucket(index));
  const chart = createElement("div", "buckets", ...buckets);
  Object.assign(chart, {
    tabIndex: 0,
    role: "group",
    ariaLabel: `${label}. Arrow keys select, Enter zooms.`,
  });
  addRangeSelection(chart, buckets, zoom);
  return chart;
}

/** @param {(Row | undefined)[]} rows */
function createEarlierNote(rows) {
  const text = "The logs do not cover all of the earlier period, so its figures with ? may be too low.";
  return rows.some((row) => row?.previous?.partial) ? createElement("div", "notice", text) : "";
}

/**
 * The times of a chart's two ends, with `children` between them.
 * @param {TimeGrid} grid
 * @param {...Node} children
 */
export function createAxis({ window }, ...children) {
  const [start, end] = [formatTime(window.since), `${formatTime(window.until)} UTC`];
  return createElement(
    "div",
    "axis",
    createElement("span", "", start),
    ...children,
    createElement("span", "", end),
  );
}

/**
 * @param {TimeGrid} grid
 * @param {(first: number, end: number) => void} zoom Gets the selected range.
 */
export function createHistogram(grid, zoom) {
  const { rows, step } = grid;
  const maxCount = Math.max(0, ...rows.flatMap((row) => [row?.count ?? 0, row?.previous?.count ?? 0]));
  const chart = createBuckets(grid, "Histogram", zoom, (index) => {
    const { count = 0, partial = false, covered, previous } = rows[index] ?? {};
    const bar = createElement("div", "");
    bar.style.height = count > 0 ? `max(2px, ${(100 * count) / maxCount}%)` : "0";
    const bucket = createElement("div", partial ? "bucket partial" : "bucket", bar);
    bucket.classList.toggle("cut", Boolean(covered));
    bucket.title = `${formatTime(grid.getTime(index))}: ${formatCount(count)}${partial ? " in the covered logs" : ""}`;
    if (covered) bucket.title += ", in the window's part of this bucket";
    if (previous) bucket.title += `, earlier ${formatCount(previous.count)}${previous.partial ? "?" : ""}`;
    if (previous && (previous.count > 0 || !previous.partial)) {
      const mark = createElement("span", previous.partial ? "earlier uncovered" : "earlier");
      mark.style.height = `${(100 * previous.count) / (maxCount || 1)}%`;
      bucket.append(mark);
    }
    return bucket;
  });
  const legend = rows.some((row) => row?.previous) ? " · line: earlier period" : "";
  const hint = createElement(
    "span",
    "hint",
    `peak ${formatCount(maxCount)} per ${step / 1000} s${legend} · drag to zoom`,
  );
  return [chart, createAxis(grid, hint), createEarlierNote(rows)];
}

/**
 * Lets the pointer, or the arrow keys with Shift and Enter, select a range of `buckets`.
 * @param {HTMLElement} chart
 * @param {HTMLElement[]} buckets
 * @param {(first: number, end: number) => void} select
 */
function addRangeSelection(chart, buckets, select) {
  let anchor = 0;
  let cursor = -1;
  const finishSelection = () => select(Math.min(anchor, cursor), Math.max(anchor, cursor) + 1);
  const moveCursor = (/** @type {number} */ index, /** @type {boolean} */ isExtending) => {
    cursor = Math.max(0, Math.min(index, buckets.length - 1));
    if (!isExtending) anchor = cursor;
    for (const [position, bucket] of buckets.entries()) {
      bucket.classList.toggle("selected", (position - anchor) * (position - cursor) <= 0);
    }
  };
  const findBucket = (/** @type {PointerEvent} */ event) => {
    const { left, width } = chart.getBoundingClientRect();
    return Math.floor(((event.clientX - left) / width) * buckets.length);
  };
  chart.onpointerdown = (event) => {
    if (event.button !== 0) return;
    chart.setPointerCapture(event.pointerId);
    moveCursor(findBucket(event), false);
  };
  chart.onpointermove = (event) =>
    chart.hasPointerCapture(event.pointerId) && moveCursor(findBucket(event), true);
  chart.onpointerup = (event) => chart.hasPointerCapture(event.pointerId) && finishSelection();
  chart.onkeydown = ({ key, shiftKey }) => {
    if (key === "Enter" && cursor >= 0) finishSelection();
    if (key === "ArrowLeft") moveCursor(cursor < 0 ? Infinity : cursor - 1, shiftKey);
    if (key === "ArrowRight") moveCursor(cursor + 1, shiftKey);
  };
}

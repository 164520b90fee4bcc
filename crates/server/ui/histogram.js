// Counts over time.

import { createElement } from "./dom.js";
import { formatCount, formatTime } from "./format.js";

/** @import { Result, TimeWindow } from "./records" */

const MAX_BUCKET_COUNT = 150;
const STEPS_IN_SECONDS = [0.01, 0.1, 1, 2, 5, 10, 30, 60, 120, 300, 600, 1800, 3600, 7200, 21600, 86400];

/**
 * The bucket width in milliseconds for a window.
 * @param {TimeWindow} window
 */
export function chooseStep({ since, until }) {
  const minSeconds = (Date.parse(until) - Date.parse(since)) / 1000 / MAX_BUCKET_COUNT;
  return (
    1000 * (STEPS_IN_SECONDS.find((step) => step >= minSeconds) ?? Math.ceil(minSeconds / 86400) * 86400)
  );
}

/**
 * @param {Result} result
 * @param {TimeWindow} window
 * @param {number} step In milliseconds.
 * @param {(window: TimeWindow, count: number, isOneBar: boolean) => void} zoom Gets the selected range.
 */
export function createHistogram({ row: rows = [] }, window, step, zoom) {
  const origin = Date.parse(rows[0]?.time ?? window.since);
  const start = origin + Math.floor((Date.parse(window.since) - origin) / step) * step;
  const bucketCount = Math.ceil((Date.parse(window.until) - start) / step);
  // The first and the last bucket count only their part of the window, so they open only that part.
  const getTime = (/** @type {number} */ index) => {
    if (index === 0) return window.since;
    return index === bucketCount ? window.until : new Date(start + index * step).toISOString();
  };
  // Daylight saving moves the start of a daily bucket by an hour.
  const getIndex = (/** @type {string} */ time) => Math.round((Date.parse(time) - start) / step);
  const rowsByIndex = new Map(rows.map((row) => [getIndex(row.time ?? ""), row]));
  const maxCount = Math.max(0, ...rows.map((row) => row.count));
  const buckets = Array.from({ length: bucketCount }, (_, index) => {
    const { count = 0, partial = false, covered } = rowsByIndex.get(index) ?? {};
    const bar = createElement("div", "");
    bar.style.height = count > 0 ? `max(2px, ${(100 * count) / maxCount}%)` : "0";
    const bucket = createElement("div", partial ? "bucket partial" : "bucket", bar);
    bucket.classList.toggle("cut", Boolean(covered));
    bucket.title = `${formatTime(getTime(index))}: ${formatCount(count)}${partial ? " in the covered logs" : ""}`;
    if (covered) bucket.title += ", in the window's part of this bucket";
    return bucket;
  });
  const chart = createElement("div", "buckets", ...buckets);
  addRangeSelection(chart, buckets, (first, end) => {
    let count = 0;
    for (let index = first; index < end; index++) count += rowsByIndex.get(index)?.count ?? 0;
    zoom({ since: getTime(first), until: getTime(end) }, count, end === first + 1);
  });
  const hint = `peak ${formatCount(maxCount)} per ${step / 1000} s · drag to zoom`;
  const labels = [formatTime(window.since), hint, `${formatTime(window.until)} UTC`];
  return [chart, createElement("div", "axis", ...labels.map((label) => createElement("span", "", label)))];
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
  Object.assign(chart, {
    tabIndex: 0,
    role: "group",
    ariaLabel: "Histogram. Arrow keys select, Enter zooms.",
  });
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

// Counts over time, and counts by a field's value.

import { createElement } from "./dom.js";
import { formatCount, formatTime } from "./format.js";

/** @import { Result } from "./records" */

const MAX_BUCKET_COUNT = 150;
const STEPS_IN_SECONDS = [0.01, 0.1, 1, 2, 5, 10, 30, 60, 120, 300, 600, 1800, 3600, 7200, 21600, 86400];

/**
 * The bucket width in milliseconds for a window.
 * @param {{since: string, until: string}} window
 */
export function chooseStep({ since, until }) {
  const minSeconds = (Date.parse(until) - Date.parse(since)) / 1000 / MAX_BUCKET_COUNT;
  return (
    1000 * (STEPS_IN_SECONDS.find((step) => step >= minSeconds) ?? Math.ceil(minSeconds / 86400) * 86400)
  );
}

/**
 * @param {Result} result
 * @param {number} step In milliseconds.
 * @param {(since: string, until: string) => void} zoom Gets the range that the user clicks or drags over.
 */
export function createHistogram({ rows, summary: { coverage } }, step, zoom) {
  const start = Math.floor(Date.parse(coverage.since) / step) * step;
  const getTime = (/** @type {number} */ index) => new Date(start + index * step).toISOString();
  const rowsByIndex = new Map(rows.map((row) => [(Date.parse(row.time ?? "") - start) / step, row]));
  const maxCount = Math.max(0, ...rows.map((row) => row.count));
  /** @type {number | undefined} */
  let dragStart;
  const buckets = Array.from(
    { length: Math.ceil((Date.parse(coverage.until) - start) / step) },
    (_, index) => {
      const { count = 0, partial = false } = rowsByIndex.get(index) ?? {};
      const bar = createElement("div", "");
      bar.style.height = count > 0 ? `max(2px, ${(100 * count) / maxCount}%)` : "0";
      const bucket = createElement("div", partial ? "bucket partial" : "bucket", bar);
      bucket.title = `${formatTime(getTime(index))}: ${formatCount(count)}${partial ? " or more, not fully covered" : ""}`;
      const getRange = () => [Math.min(dragStart ?? index, index), Math.max(dragStart ?? index, index) + 1];
      bucket.onmousedown = () => {
        dragStart = index;
      };
      bucket.onmouseenter = (event) => {
        if (event.buttons === 0) dragStart = undefined;
        const [first, end] = dragStart === undefined ? [0, 0] : getRange();
        for (const [position, other] of buckets.entries()) {
          other.classList.toggle("selected", first <= position && position < end);
        }
      };
      bucket.onmouseup = () => {
        const [first, end] = getRange();
        zoom(getTime(first), getTime(end));
      };
      return bucket;
    },
  );
  const hint = `peak ${formatCount(maxCount)} per ${step / 1000} s · drag to zoom`;
  const labels = [formatTime(getTime(0)), hint, formatTime(getTime(buckets.length))];
  return [
    createElement("div", "buckets", ...buckets),
    createElement("div", "axis", ...labels.map((label) => createElement("span", "", label))),
  ];
}

/** @param {Result} result */
export function createGroups({ rows, summary }) {
  return rows.map(({ group, count, partial }) => {
    const label = Object.values(group).map((value) => value ?? "(absent)");
    return createElement(
      "div",
      "row",
      createElement("span", "text", label.join(" ")),
      createElement("span", partial ? "level-error" : "", `${formatCount(count)}${partial ? "+" : ""}`),
      createElement("span", "level muted", `${Math.round((100 * count) / (summary.count.total || 1))}%`),
    );
  });
}

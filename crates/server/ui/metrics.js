// Line charts of shares and percentiles, on the histogram's buckets.

import { createElement, createSvgElement } from "./dom.js";
import { formatGroup, formatMilliseconds, formatNumber, formatShare, formatTime } from "./format.js";
import { createAxis, createBuckets } from "./histogram.js";

/** @import { TimeGrid } from "./histogram.js" */
/** @import { Figures, Row } from "./records" */
/** @import { Parameters } from "./url.js" */
/** @typedef {(figures: Figures) => number | null | undefined} GetValue */
/** @typedef {{name: string, rows: Row[], getValue: GetValue}} Series */

const PERCENTILES = /** @type {const} */ (["p50", "p90", "p99"]);
const HEIGHT = 100;

/**
 * How the page's `value` is printed. Only the duration of traces has a known unit.
 * @param {string} command
 * @returns {(value: number) => string}
 */
export function getValueFormat(command) {
  return command === "traces" ? formatMilliseconds : formatNumber;
}

/**
 * The line through `values`, with a break at each bucket that has none.
 * @param {(number | undefined)[]} values
 * @param {number[]} range The values at the bottom and at the top.
 * @param {string} className
 */
function createLine(values, [bottom, top], className) {
  const commands = values.map((value, index) => {
    if (value === undefined) return "";
    const point = `${index + 0.5} ${(HEIGHT * (top - value)) / (top - bottom || 1)}`;
    return values[index - 1] === undefined ? `M${point}h0` : `L${point}`;
  });
  return createSvgElement("path", { class: className, d: commands.join("") });
}

/**
 * @param {string} title
 * @param {Series[]} seriesList
 * @param {(value: number) => string} formatValue
 * @param {TimeGrid} grid
 * @param {(first: number, end: number) => void} zoom
 */
function createChart(title, seriesList, formatValue, grid, zoom) {
  const lines = seriesList.map(({ name, rows, getValue }) => {
    const buckets = grid.arrangeRows(rows);
    const listValues = (/** @type {(Figures | undefined)[]} */ figures) =>
      figures.map((figure) => (figure && getValue(figure)) ?? undefined);
    return {
      name,
      buckets,
      values: listValues(buckets),
      earlier: listValues(buckets.map((row) => row?.previous)),
    };
  });
  const values = lines.flatMap((line) => [...line.values, ...line.earlier]).flatMap((value) => value ?? []);
  const [minValue, maxValue] = [Math.min(0, ...values), Math.max(...values)];
  const range = [minValue, Math.max(0, maxValue) || Number(minValue === 0)];
  const paths = lines.flatMap((line, index) => [
    createLine(line.earlier, range, `series-${index} earlier`),
    createLine(line.values, range, `series-${index}`),
  ]);
  const chart = createBuckets(grid, title, zoom, (index) => {
    const describeValue = (/** @type {number | undefined} */ value, /** @type {Figures=} */ figures) =>
      `${value === undefined ? "none" : formatValue(value)}${figures?.partial ? "?" : ""}`;
    const texts = lines.map(({ name, buckets: { [index]: row }, values, earlier }) => {
      const previous = row?.previous ? `, earlier ${describeValue(earlier[index], row.previous)}` : "";
      return `${name}: ${describeValue(values[index], row)}${previous}`;
    });
    const isPartial = grid.isPartial(index) || lines.some(({ buckets }) => buckets[index]?.partial);
    const bucket = createElement("div", isPartial ? "bucket partial" : "bucket");
    bucket.title = [formatTime(grid.getTime(index)), ...texts].join("\n");
    return bucket;
  });
  const viewBox = `0 0 ${grid.bucketCount} ${HEIGHT}`;
  chart.append(createSvgElement("svg", { viewBox, preserveAspectRatio: "none" }, ...paths));
  const legend = createElement(
    "figcaption",
    "",
    createElement("strong", "", title),
    createElement(
      "span",
      "muted",
      values.length > 0
        ? `${minValue < 0 ? `low ${formatValue(minValue)} · ` : ""}peak ${formatValue(maxValue)} · per ${grid.step / 1000} s`
        : "no values",
    ),
    ...lines.map(({ name }, index) => createElement("span", `series-${index}`, `━ ${name}`)),
    lines.some(({ buckets }) => buckets.some((row) => row?.previous))
      ? createElement("span", "muted", "┅ earlier")
      : "",
  );
  return createElement("figure", "", legend, chart);
}

/**
 * With `by`, each group has a line, and only its p99 is drawn.
 * @param {Row[]} rows
 * @param {Parameters} parameters The page's `by`, `share` and `value`.
 * @param {string} command
 * @param {TimeGrid} grid
 * @param {(first: number, end: number) => void} zoom
 */
export function createMetrics(rows, { by, share, value }, command, grid, zoom) {
  const groups = [...Map.groupBy(rows, ({ group }) => JSON.stringify(group)).values()];
  const listGroupSeries = (/** @type {GetValue} */ getValue) =>
    groups.map((rows) => ({ name: by ? formatGroup(rows[0].group, by) : "share", rows, getValue }));
  const shares = listGroupSeries((figures) => figures.share?.fraction);
  const percentiles = by
    ? listGroupSeries((figures) => figures.value?.p99)
    : PERCENTILES.map(
        (name) => /** @type {Series} */ ({ name, rows, getValue: ({ value }) => value?.[name] }),
      );
  const valueTitle = `${by ? "p99" : "Percentiles"} of ${value}`;
  const suffix = by ? " in the top groups" : "";
  const charts = [
    share ? createChart(`Share of ${share}${suffix}`, shares, formatShare, grid, zoom) : "",
    value ? createChart(valueTitle + suffix, percentiles, getValueFormat(command), grid, zoom) : "",
  ];
  return [createElement("div", "figures", ...charts, createAxis(grid))];
}

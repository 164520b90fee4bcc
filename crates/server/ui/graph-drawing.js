// Draws the service graph in columns, with callers to the left of their callees.

import { createSvgElement } from "./dom.js";
import { cleanText } from "./format.js";

/** @import { Edge } from "./records" */

const [BOX_WIDTH, BOX_HEIGHT, COLUMN_WIDTH, ROW_HEIGHT, PADDING] = [120, 22, 190, 38, 10];
const MAX_LABEL_LENGTH = 16;
/** An edge is drawn as failing from this share of calls with errors. */
const MIN_ERROR_SHARE = 0.01;

/** @param {Edge} edge */
export function isFailing({ count, error_count }) {
  return error_count >= MIN_ERROR_SHARE * count;
}

/**
 * Each service's column: the length of the longest path to it, without the edges that close a cycle.
 * @param {Edge[]} edges
 */
function assignColumns(edges) {
  const edgesByCaller = Map.groupBy(edges, ({ caller }) => caller);
  const callees = new Set(edges.map(({ callee }) => callee));
  const visited = new Set();
  /** @type {string[]} */
  const order = [];
  const visitService = (/** @type {string} */ service) => {
    if (visited.has(service)) return;
    visited.add(service);
    for (const { callee } of edgesByCaller.get(service) ?? []) visitService(callee);
    order.unshift(service);
  };
  const callers = [...edgesByCaller.keys()];
  for (const service of [...callers.filter((caller) => !callees.has(caller)), ...callers])
    visitService(service);
  /** @type {Map<string, number>} */
  const columns = new Map();
  for (const service of order) {
    const earlier = edges.flatMap(({ caller, callee }) =>
      callee === service ? (columns.get(caller) ?? []) : [],
    );
    columns.set(service, Math.max(-1, ...earlier) + 1);
  }
  return columns;
}

/**
 * The top left corner of each service's box. A column is ordered by its callers' mean height, which avoids crossings.
 * @param {Edge[]} edges
 */
function positionServices(edges) {
  const columnIndexes = assignColumns(edges);
  const columns = Map.groupBy(columnIndexes.keys(), (service) => columnIndexes.get(service));
  const height = ROW_HEIGHT * Math.max(...[...columns.values()].map(({ length }) => length));
  /** @type {Map<string, {x: number, y: number}>} */
  const positions = new Map();
  const getCallerHeight = (/** @type {string} */ service) => {
    const heights = edges.flatMap(({ caller, callee }) =>
      callee === service ? (positions.get(caller)?.y ?? []) : [],
    );
    return heights.reduce((sum, y) => sum + y, 0) / (heights.length || 1);
  };
  for (let column = 0; column < columns.size; column++) {
    const services = (columns.get(column) ?? []).map((service) => ({
      service,
      key: getCallerHeight(service),
    }));
    for (const [row, { service }] of services.sort((left, right) => left.key - right.key).entries()) {
      const y = PADDING + (height * (row + 0.5)) / services.length - BOX_HEIGHT / 2;
      positions.set(service, { x: PADDING + column * COLUMN_WIDTH, y });
    }
  }
  const width = (columns.size - 1) * COLUMN_WIDTH + BOX_WIDTH;
  return { positions, width: width + 2 * PADDING, height: height + 2 * PADDING };
}

/**
 * The height nearest to `y` at which an edge passes the column at `x` outside its boxes.
 * @param {Map<string, {x: number, y: number}>} positions
 * @param {number} x
 * @param {number} y
 */
function findLane(positions, x, y) {
  const centers = [...positions.values()].flatMap((box) => (box.x === x ? box.y + BOX_HEIGHT / 2 : []));
  const center = centers.find((center) => Math.abs(center - y) < ROW_HEIGHT / 2);
  return center === undefined ? y : center + (y < center ? -ROW_HEIGHT : ROW_HEIGHT) / 2;
}

/**
 * @param {Edge[]} edges At least one.
 * @param {(edge: Edge) => {href: string, title: string}} describeEdge
 * @param {(service: string) => void} selectService
 */
export function drawGraph(edges, describeEdge, selectService) {
  const { positions, width, height } = positionServices(edges);
  const maxCount = Math.max(...edges.map(({ count }) => count));
  const drawEdge = (/** @type {Edge} */ edge) => {
    const [from, to] = [edge.caller, edge.callee].map((service) => positions.get(service) ?? { x: 0, y: 0 });
    const [startX, startY, endY] = [from.x + BOX_WIDTH, from.y + BOX_HEIGHT / 2, to.y + BOX_HEIGHT / 2];
    const bend = (COLUMN_WIDTH - BOX_WIDTH) * 0.7;
    let [d, x, y] = [`M${startX} ${startY}`, startX, startY];
    // An edge that closes a cycle runs back through the columns of both its ends.
    const direction = to.x > from.x ? 1 : -1;
    const [first, end] = direction > 0 ? [from.x + COLUMN_WIDTH, to.x] : [from.x, to.x - COLUMN_WIDTH];
    let startBend = bend;
    for (let left = first; left !== end; left += direction * COLUMN_WIDTH) {
      const lane = findLane(
        positions,
        left,
        startY + ((endY - startY) * (left - from.x)) / (to.x - from.x || 1),
      );
      const entry = direction > 0 ? left : left + BOX_WIDTH;
      d += `C${x + startBend} ${y} ${entry - direction * bend} ${lane} ${entry} ${lane}h${direction * BOX_WIDTH}`;
      [x, y, startBend] = [entry + direction * BOX_WIDTH, lane, direction * bend];
    }
    d += `C${x + startBend} ${y} ${to.x - bend} ${endY} ${to.x - 6} ${endY}`;
    const { href, title } = describeEdge(edge);
    const classes = [
      "edge",
      isFailing(edge) ? "failing" : [],
      2 * edge.inferred_count > edge.count ? "inferred" : [],
    ];
    return createSvgElement(
      "a",
      { href, class: classes.flat().join(" "), tabindex: -1 },
      createSvgElement("title", {}, title),
      createSvgElement("path", { d, class: "target" }),
      createSvgElement("path", {
        d,
        class: "line",
        "stroke-width": 0.7 + 3.3 * Math.sqrt(edge.count / maxCount),
      }),
      createSvgElement("path", { d: `M${to.x} ${endY}l-8 -4v8z`, class: "arrow" }),
    );
  };
  // Failing edges are drawn last, so that no other covers them.
  const orderedEdges = edges.toSorted((left, right) => Number(isFailing(left)) - Number(isFailing(right)));
  const boxes = [...positions].map(([service, { x, y }]) => {
    const name = cleanText(service);
    const label = name.length > MAX_LABEL_LENGTH ? `${name.slice(0, MAX_LABEL_LENGTH - 1)}…` : name;
    const hasErrors = edges.some((edge) => edge.callee === service && isFailing(edge));
    const box = createSvgElement(
      "g",
      { class: hasErrors ? "service failing" : "service", role: "button", tabindex: 0 },
      createSvgElement("title", {}, name),
      createSvgElement("rect", { x, y, width: BOX_WIDTH, height: BOX_HEIGHT, rx: 4 }),
      createSvgElement("text", { x: x + BOX_WIDTH / 2, y: y + BOX_HEIGHT / 2 }, label),
    );
    box.onclick = () => selectService(service);
    box.onkeydown = ({ key }) => key === "Enter" && selectService(service);
    return box;
  });
  const drawing = createSvgElement(
    "svg",
    { viewBox: `0 0 ${width} ${height}` },
    ...orderedEdges.map(drawEdge),
    ...boxes,
  );
  // A wide graph shrinks to 70% at most, and then scrolls.
  Object.assign(drawing.style, { maxWidth: `${width}px`, minWidth: `${0.7 * width}px` });
  return drawing;
}

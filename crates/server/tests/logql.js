// Seeded logs and LogQL queries, each with a plain evaluation that follows Loki's manual and shares no code with the product.

export const START = Date.UTC(2026, 2, 1, 10);
export const DURATION = 600_000;
const LEVELS = ["info", "info", "warn", "error"];
const MESSAGES = [
  "Timeout on db",
  "timeouts again",
  "got status=500 from peer",
  'user "ann" left',
  "café a/b",
  "done",
];

export function createRandom(seed) {
  let state = seed;
  const next = (count) => {
    state = (Math.imul(state, 1_664_525) + 1_013_904_223) >>> 0;
    return Math.floor((state / 2 ** 32) * count);
  };
  return { next, pick: (items) => items[next(items.length)] };
}

/** Each event has its `line`, its stream's `labels`, and under `json` and `logfmt` what that parser extracts. */
export function createEvents(random) {
  const events = [];
  for (const [node, service, format] of [
    ["api-1", "api", "json"],
    ["api-10", "API", "json"],
    ["pay-1", "pay", "logfmt"],
    ["old-1", "old", "text"],
  ]) {
    // Many times are whole seconds, and so lie on the bound of a range.
    for (let time = START + random.next(3) * 1000; time < START + DURATION;) {
      const [level, msg] = [random.pick(LEVELS), random.pick(MESSAGES)];
      const fields = Object.entries({
        time: new Date(time).toISOString(),
        level: random.next(2) ? level : level.toUpperCase(),
        msg,
        status: random.pick([200, 200, 404, 500, 503, "-", undefined]),
        took: random.pick(["15ms", "1.5s", "2m3s", "250ms", "soon", undefined]),
        size: random.pick([0, 1, 2.5, 100, undefined]),
        path: random.pick(["/cart", "/Cart", "/cart/1", undefined]),
        [random.pick(["user_id", "user_id", "userId"])]: random.pick(["u1", "U1", "u12", ""]),
      }).filter(([, value]) => value !== undefined);
      const parsed = Object.fromEntries(
        fields.map(([name, value]) => [name === "path" ? "path_extracted" : name, `${value}`]),
      );
      const event = { time, labels: { node, service_name: service, detected_level: level }, logfmt: {} };
      if (format === "json") {
        const method = random.pick(["GET", "POST"]);
        const record = { ...Object.fromEntries(fields), http: { method }, tags: ["a", "b"] };
        event.line = JSON.stringify(record).replace("é", "\\u00e9");
        event.json = { ...parsed, http_method: method };
      } else if (format === "logfmt") {
        event.line = fields
          .map(([name, value]) => `${name}=${name === "msg" ? JSON.stringify(value) : value}`)
          .join(" ");
        event.logfmt = parsed;
      } else {
        event.line = `${parsed.time} ${level.toUpperCase()} ${msg}`;
        if (msg.includes("status=")) event.logfmt = { status: "500" };
      }
      events.push(event);
      time += random.pick([1000, 2000, 5000, 1000 - (time % 1000), 1 + random.next(4000)]);
    }
  }
  return events;
}

const UNITS = { ms: 0.001, s: 1, m: 60 };
const parseNumber = (text) => (/^[\d.]+$/.test(text) ? Number(text) : Number.NaN);
function parseDuration(text) {
  const parts = [...text.matchAll(/([\d.]+)(ms|s|m)/g)];
  return parts.length ? parts.reduce((sum, [, count, unit]) => sum + count * UNITS[unit], 0) : Number.NaN;
}

const COMPARISONS = {
  ">": (left, right) => left > right,
  ">=": (left, right) => left >= right,
  "<": (left, right) => left < right,
  "<=": (left, right) => left <= right,
  "==": (left, right) => left === right,
  "!=": (left, right) => left !== right,
};
const STREAM_VALUES = {
  node: ["api-1", "api-1.*", "api", "pay-1|old-1", ".+"],
  service_name: ["api", "API", "(?i)api", "p.y", ""],
};
const LABEL_VALUES = {
  status: ["500", "5..", "50", "", "200|"],
  level: ["error", "ERROR", "(?i)warn"],
  detected_level: ["error", "ERROR", "warn|error", "unknown"],
  user_id: ["u1", "u1.*", "", ".+", ".*"],
  path_extracted: ["/cart", "/cart/\\d"],
  http_method: ["GET", "get"],
  tags: ["a", ""],
  node: ["api-1"],
};

function createRegex(pattern, prefix = "", suffix = "") {
  return new RegExp(
    `${prefix}(?:${pattern.replace("(?i)", "")})${suffix}`,
    pattern.startsWith("(?i)") ? "i" : "",
  );
}

// A stage has its `text`, and `apply`, which may change an entry's labels and returns whether the entry stays.

function createMatcher(random, values) {
  const name = random.pick(Object.keys(values));
  const [operator, value] = [random.pick(["=", "=", "!=", "=~", "=~", "!~"]), random.pick(values[name])];
  const test = (text) => (operator.endsWith("~") ? createRegex(value, "^", "$").test(text) : text === value);
  return {
    text: `${name}${operator}${JSON.stringify(value)}`,
    apply: ({ labels }) => test(labels[name] ?? "") !== operator.startsWith("!"),
  };
}

function createComparison(random) {
  const [name, bound, parse] = random.pick([
    ["status", "500", parseNumber],
    ["size", "2.5", parseNumber],
    ["took", "250ms", parseDuration],
    ["took", "1.5s", parseDuration],
  ]);
  const operator = random.pick(Object.keys(COMPARISONS));
  const apply = (entry) => {
    if (entry.labels[name] === undefined) return false;
    const value = parse(entry.labels[name]);
    if (!Number.isNaN(value)) return COMPARISONS[operator](value, parse(bound));
    entry.hasConversionError = true;
    return true;
  };
  return { text: `${name} ${operator} ${bound}`, apply };
}

function createLabelFilter(random) {
  const createOperand = () =>
    random.next(3) ? createMatcher(random, LABEL_VALUES) : createComparison(random);
  const [left, right, operator] = [createOperand(), createOperand(), random.pick(["", "", "or", "and", ","])];
  if (!operator) return { ...left, text: `| ${left.text}` };
  const apply = (entry) =>
    operator === "or" ? left.apply(entry) || right.apply(entry) : left.apply(entry) && right.apply(entry);
  return { text: `| ${left.text} ${operator} ${right.text}`, apply };
}

function createLineFilter(random) {
  const operator = random.pick(["|=", "!=", "|~", "!~"]);
  const isRegex = operator.endsWith("~");
  const choices = isRegex
    ? ["(?i)timeout", "Timeout|done", "status.{1,2}5\\d\\d\\b", "^\\{", "done$", "caf\\w", "user\\s.ann"]
    : ["Timeout", "imeout", '"ann"', '\\"ann', "café", "u00e9", '"status":500', "a.b", "a/b", "ERROR"];
  const patterns = Array.from({ length: random.pick([1, 1, 2]) }, () => random.pick(choices));
  const contains = (line) =>
    patterns.some((text) => (isRegex ? createRegex(text).test(line) : line.includes(text)));
  return {
    text: `${operator} ${patterns.map((text) => (random.next(2) ? `\`${text}\`` : JSON.stringify(text))).join(" or ")}`,
    apply: ({ line }) => contains(line) !== operator.startsWith("!"),
  };
}

function createParser(name) {
  const apply = (entry) => {
    entry.labels = { ...entry[name], ...entry.labels };
    if (!entry[name]) entry.labels.__error__ = "JSONParserErr";
    return true;
  };
  return { text: `| ${name}`, apply };
}

const SKIP_ERRORS = {
  text: '| __error__=""',
  apply: (entry) => !entry.labels.__error__ && !entry.hasConversionError,
};

/** `select` returns the entries of the events that the query keeps. */
export function createLogQuery(random, hasParser = random.next(3) > 0) {
  const matcher = random.next(2)
    ? createMatcher(random, STREAM_VALUES)
    : { text: 'node=~".+"', apply: () => true };
  const stages = [{ ...matcher, text: `{${matcher.text}}` }];
  if (random.next(2)) stages.push(createLineFilter(random));
  if (hasParser) {
    stages.push(...random.pick([["json"], ["json"], ["logfmt"], ["json", "logfmt"]]).map(createParser));
    if (random.next(5)) stages.push(createLabelFilter(random));
    if (random.next(3) === 0) stages.push(SKIP_ERRORS);
  }
  const select = (events) =>
    events
      .map((event) => ({ ...event, labels: { ...event.labels } }))
      .filter((entry) => stages.every((stage) => stage.apply(entry)));
  return { text: stages.map((stage) => stage.text).join(" "), select };
}

const addAll = (values) => values.reduce((sum, value) => sum + value, 0);

/** `evaluate` returns the samples at `times` by series, or `undefined` if Loki would report a pipeline error. */
export function createMetricQuery(random) {
  const range = random.pick([1000, 10_000, 45_000, 60_000, 300_000]);
  const offset = random.pick([0, 0, 0, 7000]);
  const [template, reduce, isUnwrapped] = random.pick([
    ["sum by (BY) (count_over_time(LOGS))", (values) => values.length],
    ["sum(count_over_time(LOGS)) by (BY)", (values) => values.length],
    ["sum by (BY) (rate(LOGS))", (values) => values.length / (range / 1000)],
    ["sum by (BY) (sum_over_time(LOGS))", addAll, true],
    ["avg_over_time(LOGS) by (BY)", (values) => addAll(values) / values.length, true],
    ["max by (BY) (max_over_time(LOGS))", (values) => Math.max(...values), true],
    ["min_over_time(LOGS) by (BY)", (values) => Math.min(...values), true],
  ]);
  const hasParser = isUnwrapped || random.next(2) > 0;
  const logs = createLogQuery(random, hasParser);
  const names = [
    "node",
    "service_name",
    "detected_level",
    ...(hasParser ? ["status", "user_id", "level", "tags"] : []),
  ];
  const by = [...new Set([random.pick(names), random.pick(names)])];
  const [unwrap, label, parse, skipsErrors] = isUnwrapped
    ? random.pick([
        [" | unwrap size", "size", parseNumber],
        [" | unwrap status", "status", parseNumber],
        [' | unwrap status | __error__=""', "status", parseNumber, true],
        [' | unwrap duration(took) | __error__=""', "took", parseDuration, true],
      ])
    : ["", "node", () => 1];
  const evaluate = (events, times) => {
    const [since, until] = [times[0] - offset - range, times.at(-1) - offset];
    const entries = logs
      .select(events.filter(({ time }) => time > since && time <= until))
      .filter((entry) => entry.labels[label] !== undefined)
      .map((entry) => ({ ...entry, value: parse(entry.labels[label]) }))
      .filter((entry) => !skipsErrors || (SKIP_ERRORS.apply(entry) && !Number.isNaN(entry.value)));
    if (entries.some((entry) => entry.hasConversionError || Number.isNaN(entry.value))) return undefined;
    const series = {};
    for (const time of times) {
      const groups = {};
      for (const entry of entries.filter(
        (it) => it.time > time - offset - range && it.time <= time - offset,
      )) {
        const key = formatLabels(Object.fromEntries(by.map((name) => [name, entry.labels[name]])));
        groups[key] = [...(groups[key] ?? []), entry.value];
      }
      for (const [key, values] of Object.entries(groups)) {
        series[key] = [...(series[key] ?? []), [time / 1000, roundSample(reduce(values))]];
      }
    }
    return series;
  };
  const text = `${logs.text}${unwrap} [${range}ms]${offset ? ` offset ${offset}ms` : ""}`;
  return { text: template.replace("BY", by.join(", ")).replace("LOGS", () => text), evaluate };
}

export const roundSample = (value) => Number(Number(value).toPrecision(10));

/** An empty value is no label. */
export function formatLabels(labels) {
  const pairs = Object.entries(labels).filter(([, value]) => value);
  return pairs
    .map(([name, value]) => `${name}=${value}`)
    .sort()
    .join();
}

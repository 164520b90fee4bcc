// LogQL on a real cluster, against the evaluation of logql.js and against Grafana's grammar.

import assert from "node:assert/strict";
import { mkdirSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { parser } from "@grafana/lezer-logql";
import { runCommand, startCluster } from "./cluster.js";
import {
  createEvents,
  createLogQuery,
  createMetricQuery,
  createRandom,
  DURATION,
  formatLabels,
  roundSample,
  START,
} from "./logql.js";
import { callLoki, listLines, toNanoseconds } from "./loki.js";

const SEED = Number(process.env.INSITU_TEST_SEED ?? 1);
const END = START + DURATION;
const WINDOW = { start: toNanoseconds(START), end: toNanoseconds(END) };
const ALL = '{node=~".+"}';
const events = createEvents(createRandom(SEED));
const directory = mkdtempSync(join(tmpdir(), "insitu-loki-"));
let cluster;

before(async () => {
  for (const { labels, line } of events) {
    mkdirSync(join(directory, labels.node), { recursive: true });
    writeFileSync(join(directory, labels.node, `${labels.service_name}.log`), `${line}\n`, { flag: "a" });
  }
  cluster = await startCluster(directory);
  runCommand("status", "--wait-indexed", "--config", cluster.config);
});

after(async () => {
  await cluster.stop();
  rmSync(directory, { recursive: true });
});

const queryRange = (query, parameters) =>
  callLoki(cluster.url, "query_range", { query, ...WINDOW, ...parameters });
const queryInstant = (query) => callLoki(cluster.url, "query", { query, time: END / 1000 });

/** The grammar lacks an `offset` after `unwrap`, which Loki has. */
function isValidLogQl(query) {
  const text = query.replace(/(unwrap.*\]) offset \d+ms/, "$1");
  let isValid = true;
  parser.parse(text).iterate({
    enter: (node) => {
      isValid &&= !node.type.isError;
    },
  });
  return isValid;
}

test("random log queries return Loki's lines and labels", async () => {
  const random = createRandom(SEED);
  let nonEmptyCount = 0;
  for (let index = 0; index < 200; index++) {
    const { text, select } = createLogQuery(random);
    assert.ok(isValidLogQl(text), text);
    const start = START + random.next(400) * 1000;
    const end = start + random.next(200) * 1000;
    const body = await queryRange(text, {
      start: toNanoseconds(start),
      end: toNanoseconds(end),
      limit: 5000,
    });
    assert.deepEqual([body.code, body.error, body.warnings], [200, undefined, undefined], text);
    const entries = body.data.result.flatMap(({ stream: { path, ...labels }, values }) =>
      values.map(([time, line]) => `${time} ${line} ${formatLabels(labels)}`),
    );
    const expected = select(events.filter(({ time }) => time >= start && time < end)).map(
      ({ time, line, labels }) => `${toNanoseconds(time)} ${line} ${formatLabels(labels)}`,
    );
    assert.deepEqual(entries.sort(), expected.sort(), text);
    nonEmptyCount += entries.length > 0;
  }
  assert.ok(nonEmptyCount > 100, `${nonEmptyCount}`);
});

test("a limit keeps the newest or the oldest lines", async () => {
  const random = createRandom(SEED + 1);
  for (let index = 0; index < 60; index++) {
    const { text, select } = createLogQuery(random, true);
    const [limit, direction] = [1 + random.next(5), random.pick(["forward", "backward"])];
    const { data } = await queryRange(text, { limit, direction });
    const sortTimes = (times) =>
      times.sort((left, right) => (direction === "forward" ? left - right : right - left));
    const entries = select(events);
    const times = data.result.flatMap(({ values }) => values.map(([time]) => Number(time.slice(0, -6))));
    assert.deepEqual(sortTimes(times), sortTimes(entries.map(({ time }) => time)).slice(0, limit), text);
    assert.ok(
      listLines(data.result).every((line) => entries.some((entry) => entry.line === line)),
      text,
    );
  }
});

test("random metric queries return Loki's samples, or its pipeline error", async () => {
  const random = createRandom(SEED);
  let [nonEmptyCount, oversizedCount] = [0, 0];
  for (let index = 0; index < 200; index++) {
    const { text, evaluate } = createMetricQuery(random);
    assert.ok(isValidLogQl(text), text);
    const [start, step] = [START + random.pick([0, 60_000, 301_500]), random.pick([0, 7000, 15_000, 60_000])];
    const times = Array.from({ length: step ? 12 : 1 }, (_, index) => start + index * step);
    const body = step
      ? await queryRange(text, { start: start / 1000, end: (times.at(-1) + 500) / 1000, step: `${step}ms` })
      : await callLoki(cluster.url, "query", { query: text, time: new Date(start).toISOString() });
    if (/at most 16 regexes/.test(body.error)) {
      assert.ok(++oversizedCount < 10, text);
      continue;
    }
    const expected = evaluate(events, times);
    if (!expected) {
      assert.match(body.error ?? text, /^pipeline error/);
      continue;
    }
    assert.deepEqual([body.code, body.error, body.warnings], [200, undefined, undefined], text);
    const series = body.data.result.map(({ metric, values, value }) => [
      formatLabels(metric),
      (values ?? [value]).map(([time, sample]) => [time, roundSample(sample)]),
    ]);
    assert.deepEqual(Object.fromEntries(series), expected, `${text} from ${start} every ${step}`);
    nonEmptyCount += series.length > 0;
  }
  assert.ok(nonEmptyCount > 50, `${nonEmptyCount}`);
});

test("operators combine series as in Loki", async () => {
  const countEvents = (test) => events.filter(({ time, labels }) => time > START && test(labels)).length;
  const counts = Object.fromEntries(
    ["api-1", "api-10", "old-1", "pay-1"].map((name) => [name, countEvents(({ node }) => node === name)]),
  );
  const ranked = Object.entries(counts)
    .map(([node, count]) => [`node=${node}`, count])
    .sort((left, right) => right[1] - left[1]);
  const total = countEvents(() => true);
  const byNode = (selector) => `sum by (node) (count_over_time(${selector}[10m]))`;
  const [all, pay] = [byNode(ALL), byNode('{node="pay-1"}')];
  const errorCount = countEvents((labels) => labels.node === "pay-1" && labels.detected_level === "error");
  for (const [query, expected] of [
    ["vector(1)+vector(1)", [["", 2]]],
    ["vector(1) + 2 * 3 ^ 2 ^ 0 - 8 / 2 % 3", [["", 6]]],
    ["vector(1) / 0", [["", Number.NaN]]],
    [`sum(sort_desc(${all}))`, [["", total]]],
    [`avg(${all}) + count(${all})`, [["", total / 4 + 4]]],
    [`max(${all}) - min(${all})`, [["", ranked[0][1] - ranked[3][1]]]],
    [`sort_desc(${all})`, ranked],
    [`sum(topk(2, ${all}))`, [["", ranked[0][1] + ranked[1][1]]]],
    [`sum(bottomk(1, ${all}))`, [["", ranked[3][1]]]],
    [`count(count_over_time({node="pay-1"}[10m]))`, [["", 3]]],
    [
      `sum without (path, detected_level, service_name) (count_over_time({node="pay-1"}[10m]))`,
      [["node=pay-1", counts["pay-1"]]],
    ],
    [
      `sum(count_over_time({node="pay-1"} | logfmt | keep node [10m])) by (node, status)`,
      [["node=pay-1", counts["pay-1"]]],
    ],
    [
      `${byNode('{node="pay-1"} | detected_level="error"')} / ${all}`,
      [["node=pay-1", errorCount / counts["pay-1"]]],
    ],
    [`${pay} - on () sum(${all})`, [["", counts["pay-1"] - total]]],
    [`1 < ${pay}`, [["node=pay-1", counts["pay-1"]]]],
    [`${pay} > bool 100000`, [["node=pay-1", 0]]],
    [`${pay} > 100000`, []],
    [`${all} and ${pay}`, [["node=pay-1", counts["pay-1"]]]],
    [`sum(${all} unless ${pay})`, [["", total - counts["pay-1"]]]],
    [`sum(count_over_time(${ALL} |= "absent" [1m])) or vector(0)`, [["", 0]]],
    [`sum(${all}) or vector(0)`, [["", total]]],
  ]) {
    assert.ok(isValidLogQl(query), query);
    const { data, error } = await queryInstant(query);
    assert.deepEqual(
      data?.result.map(({ metric, value }) => [formatLabels(metric), Number(value[1])]) ?? error,
      expected,
      query,
    );
  }
  assert.match((await queryInstant(`${all} / on () ${pay}`)).error, /several series/);
});

test("stages change labels and lines", async () => {
  const { json, line, labels } = events.findLast((event) => event.labels.node === "api-1");
  for (const [stages, expectedLabels, expectedLine] of [
    [
      '| json | line_format "{{.http_method}} {{ .msg }}{{.absent}}" | keep node',
      { node: "api-1" },
      `${json.http_method} ${json.msg}`,
    ],
    [
      '| json verb="http.method", msg | drop path, node, service_name',
      { verb: json.http_method, msg: json.msg, detected_level: labels.detected_level },
      line,
    ],
    [
      '| json verb=`["http"]["method"]` | verb=~"GET|POST" | msg="" | keep verb',
      { verb: json.http_method },
      line,
    ],
    [
      "| line_format `{{.http_method}}: {{__line__}}` | keep absent # comment",
      {},
      `${json.http_method}: ${line}`,
    ],
  ]) {
    const { data, error } = await queryRange(`{node="api-1"} ${stages}`, { limit: 1 });
    assert.deepEqual(data?.result[0].stream ?? error, expectedLabels, stages);
    assert.deepEqual(listLines(data.result), [expectedLine]);
  }
});

test("without a parser, a label is the event's field in any format", async () => {
  const { data } = await queryRange(`${ALL} | path=~".*pay.log" | status="503"`, { limit: 5000 });
  const expected = events.filter((event) => event.logfmt.status === "503");
  assert.deepEqual(listLines(data.result).sort(), expected.map(({ line }) => line).sort());
  const { error } = await queryInstant(`sum by (tags) (count_over_time(${ALL}[10m]))`);
  assert.match(error, /several values.*tags/);
});

test("valid LogQL that insitu cannot answer is refused by name", async () => {
  const unwrapped = `${ALL} | json | unwrap size [1m]`;
  for (const [name, query] of Object.entries({
    pattern: `${ALL} | pattern "<a> <_>"`,
    regexp: `${ALL} | regexp "(?P<a>.)"`,
    unpack: `${ALL} | unpack`,
    decolorize: `${ALL} | decolorize`,
    label_format: `${ALL} | label_format a=node`,
    "|>": `${ALL} |> "<_> a"`,
    "!>": `${ALL} !> "<_> a"`,
    "ip()": `${ALL} |= ip("10.0.0.1")`,
    "`ip()`": `${ALL} | client = ip("10.0.0.1")`,
    "10KB": `${ALL} | size > 10KB`,
    "flags of `logfmt`": `${ALL} | logfmt --strict`,
    "tags[0]": `${ALL} | json a="tags[0]"`,
    upper: `${ALL} | line_format "{{ .a | upper }}"`,
    "after `line_format`": `${ALL} | line_format "{{.a}}" |= "b"`,
    "with a matcher": `${ALL} | drop a="b"`,
    "after `drop`": `${ALL} | drop a | json`,
    parentheses: `${ALL} | a="1" or b="1" and c="1"`,
    _l: `${ALL} | json | _l="Error"`,
    __error_details__: `${ALL} | json | __error_details__=""`,
    "16 regexes": ALL + Array.from({ length: 17 }, (_, index) => ` != "${index}"`).join(""),
    "all parsed labels": `rate(${ALL} | json [1m])`,
    "unwrap bytes()": `sum_over_time(${ALL} | unwrap bytes(size) [1m])`,
    quantile_over_time: `quantile_over_time(0.99, ${unwrapped}) by (node)`,
    label_replace: `label_replace(rate(${ALL}[1m]), "a", "$1", "node", "(.*)")`,
    group_left: `rate(${ALL}[1m]) / on (node) group_left rate(${ALL}[1m])`,
    approx_topk: `approx_topk(1, rate(${ALL}[1m]))`,
    buckets: `rate(${ALL}[60001ms])`,
    ...Object.fromEntries(["stddev", "stdvar"].map((name) => [name, `${name} by (node) (rate(${ALL}[1m]))`])),
    ...Object.fromEntries(
      ["bytes_over_time", "bytes_rate", "absent_over_time"].map((name) => [name, `${name}(${ALL}[1m])`]),
    ),
    ...Object.fromEntries(
      ["rate_counter", "first_over_time", "last_over_time", "stddev_over_time", "stdvar_over_time"].map(
        (name) => [name, `${name}(${unwrapped})`],
      ),
    ),
  })) {
    assert.ok(isValidLogQl(query), query);
    const { code, message = "" } = await queryRange(query);
    assert.ok(
      code === 400 && message.startsWith("insitu does not support") && message.includes(name),
      `${query}: ${message}`,
    );
  }
});

test("a damaged query is a parse error exactly if Grafana's grammar rejects it", async () => {
  const random = createRandom(SEED);
  const disagreements = [];
  for (let index = 0; index < 500; index++) {
    const { text } = index % 2 ? createLogQuery(random) : createMetricQuery(random);
    const tokens = text.match(/"(?:[^"\\]|\\.)*"|`[^`]*`|[\w.]+|[|=!<>~]+|\S/g);
    const position = random.next(tokens.length);
    tokens.splice(
      position,
      1,
      ...random.pick([[], [tokens[position], tokens[position]], [random.pick(tokens)]]),
    );
    const query = tokens.join(" ").replace(/\[ (\w+) \]/, "[$1]");
    const { code, message = "" } = await queryRange(query, { end: WINDOW.start });
    // The grammar leaves these to Loki: a function without its `unwrap`, and a log query as an operand.
    const isSemantic = /unwrap|positive range|end of the query, found `[<>=]/.test(message);
    // insitu also takes a keyword as a label, and predicates with only a space between them, as Loki's manual does.
    const isExtension =
      /(json|logfmt|and|or|[({,]) (json|logfmt|offset|unwrap|sum|max|by|or|and)\b(?! \()|["\ds] (?!or |and )\w+ [=!<>]/.test(
        query,
      );
    const agrees = isValidLogQl(query)
      ? !message.startsWith("parse error") || isSemantic
      : code === 400 || isExtension;
    if (!agrees) disagreements.push(`${query}: ${message}`);
  }
  assert.deepEqual(disagreements, []);
});

test("input past a limit gets a clear error", async () => {
  for (const [query, parameters, expected] of [
    [`${"(".repeat(2000)}vector(1)${")".repeat(2000)}`, {}, /nests at most/],
    [`vector(1)${"+1".repeat(2000)}`, {}, /at most 64 operators/],
    [`${ALL} | json${' | (a>1 or __error__!="" or b>1)'.repeat(15)}`, {}, /exceeds a limit/],
    [`${ALL} |~ "\\d"`, {}, /col 17: invalid escape/],
    [`${ALL} |~ "("`, {}, /invalid regex/],
    ["vector(1)", { step: "1ms" }, /increase step/],
    ["vector(1)", { step: "0" }, /step must be/],
    [ALL, { start: "yesterday" }, /invalid start/],
    [ALL, { start: END / 1000 + 1 }, /end is before start/],
    [ALL, { limit: 50_001 }, /invalid limit/],
    [ALL, { interval: "10s" }, /interval/],
    ["", {}, /query is missing/],
  ]) {
    const { code, message } = await queryRange(query, parameters);
    assert.equal(code, 400);
    assert.match(message, expected);
  }
});

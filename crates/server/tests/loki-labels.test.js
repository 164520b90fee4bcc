// A label has one value: entries have the one that the line was built with, and filters, `by` and `unwrap` see the same.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { runCommand, startCluster } from "./cluster.js";
import { createRandom, formatLabels, roundSample, START } from "./logql.js";
import { callLoki, toNanoseconds } from "./loki.js";

const SEED = Number(process.env.INSITU_TEST_SEED ?? 1);
const LINE_COUNT = 120;
const END = START + LINE_COUNT * 2000;
const STREAM_LABELS = ["node", "path", "service_name", "detected_level"];
const KEYS = [
  ...["status", "status", "Status", "took", "took", "took_ms", "user_id", "userId", "user.id", "user/id"],
  ...["msg", "message", "stream", "priority", "path", "path_extracted", "component", "component"],
];
/** Each text with the number and the seconds that Go parses from it. */
const VALUES = new Map([
  ...[200, 500, 503, 1.1, -2.5].map((number) => [`${number}`, { number }]),
  ...["1.10", "007", "+5", ".5", "5.", "1e3", "NaN"].map((text) => [text, { number: Number(text) }]),
  ["+Inf", { number: Number.POSITIVE_INFINITY }],
  ["0", { number: 0, seconds: 0 }],
  ...Object.entries({ "12ms": 0.012, "-3ms": -0.003, "1m30s": 90, "100µs": 1e-4, "-5s": -5, "1s": 1 }).map(
    ([text, seconds]) => [text, { seconds }],
  ),
  ...[
    ...[
      "",
      "-",
      "db",
      "DB",
      "t-7",
      "7]",
      "<nil>",
      "done.",
      "<7>",
      "'7'",
      "12,250",
      "504, 200",
      "2 s",
      "1d",
      " padded ",
    ],
    ...["after status=500 here", 'say "hi"', "two\nlines", "C:\\tmp", "a*b", "/a/b", "Straße", "ошибка"],
    ...["\u001b[31mred\u001b[0m", '{"status":500}', "10.0.0.1, 10.0.0.2", "0AF7651916CD43DD8448EB211C80319C"],
  ].map((text) => [text, {}]),
]);
const STACK_TRACE = "java.io.IOException: closed\n\tat a.B.c(B.java:4)";
const formatTime = (time) => new Date(time).toISOString();
const createPairs = (random) =>
  Array.from({ length: 1 + random.next(5) }, () => [random.pick(KEYS), random.pick([...VALUES.keys()])]);

// A line has its `text`, and the `pairs` that its parser extracts.

function createJsonLine(random, time) {
  const ending = random.pick(["}", "}", "}", "}", ',"a":}', `}\n${STACK_TRACE}`]);
  // A stack trace continues only an error.
  const level = ending.includes("\n") ? "error" : random.pick([undefined, undefined, "info", "error"]);
  const pairs = Object.entries(level ? { time, level } : { time });
  const members = pairs.map(([key, value]) => `"${key}":"${value}"`);
  for (const [key, value] of createPairs(random)) {
    const isNumber = /^-?[1-9][\d.e]*\d$/.test(value) && random.next(2);
    const text = isNumber ? value : JSON.stringify(value).replace("ß", "\\u00df").replace("<", "\\u003c");
    const form = random.pick(["plain", "plain", "plain", "object", "array", "null"]);
    const forms = { plain: text, object: `{"a":[1],"id":${text}}`, array: `[{"id":${text}}]`, null: "null" };
    members.push(`"${key}":${forms[form]}`);
    if (form === "plain" || form === "object") pairs.push([form === "plain" ? key : `${key}_id`, value]);
  }
  if (ending.startsWith(",")) pairs.push(["__error__", "JSONParserErr"]);
  return { text: `{${members.join(",")}${ending}`, pairs };
}

function createLogfmtLine(random, time) {
  const isText = random.next(2);
  const [words, pairs] = isText ? [[`${time} INFO`], []] : [[`time=${time}`], [["time", time]]];
  for (const [key, value] of createPairs(random)) {
    words.push(`${key}=${/^[!#-<>-\uffff]*$/.test(value) && random.next(4) ? value : JSON.stringify(value)}`);
    if (value) pairs.push([key, value]);
    if (random.next(4) === 0)
      words.push(random.pick(["s", "ms", '48"', "url=/a?status=500", 'size=48"', "=1"]));
  }
  return { text: words.join(" "), pairs };
}

/** Each returns the record of one piece of a line. */
const ENVELOPES = {
  plain: (text, _, isLast) => text + (isLast ? "\n" : ""),
  cri: (text, time, isLast) => `${time} stderr ${isLast ? "F" : "P"} ${text}\n`,
  docker: (text, time, isLast) =>
    `${JSON.stringify({ log: text + (isLast ? "\n" : ""), stream: "stdout", time }).replaceAll("<", "\\u003c")}\n`,
  journal: (text, time, isLast) =>
    `${JSON.stringify({
      __CURSOR: "s=1",
      __REALTIME_TIMESTAMP: `${Date.parse(time)}000`,
      __MONOTONIC_TIMESTAMP: "1",
      PRIORITY: "6",
      _TRANSPORT: "stdout",
      _STREAM_ID: "5f",
      _PID: "7",
      ...(isLast || { _LINE_BREAK: "line-max" }),
      MESSAGE: text,
    })}\n`,
};

function wrapLine(random, envelope, text, time) {
  // Bug 2222: a stack trace needs the level in its record's first piece.
  const cutPattern = text.endsWith(STACK_TRACE) ? /(?<=.{55}\w)\w/ : /(?<=.{40}\w)\w/;
  const wrapPieces = (line) => {
    const cut = random.next(4) === 0 && line.search(cutPattern);
    const pieces = cut > 0 ? [line.slice(0, cut), line.slice(cut)] : [line];
    return pieces.map((piece, index) => ENVELOPES[envelope](piece, time, index === pieces.length - 1));
  };
  return text.split("\n").flatMap(wrapPieces).join("");
}

/** Of several values of a name, the first counts. */
function convertPairs(pairs) {
  const names = pairs.map(([key, value]) => [
    key.replace(/\W/g, "_").replace(/^path$/, "path_extracted"),
    value,
  ]);
  return Object.fromEntries(names.reverse());
}

const logs = [];
let cluster;

before(async () => {
  const random = createRandom(SEED);
  cluster = await startCluster({ a: [], b: [] });
  for (const envelope of Object.keys(ENVELOPES)) {
    for (const [parser, createLine] of Object.entries({ json: createJsonLine, logfmt: createLogfmtLine })) {
      const lines = Array.from({ length: LINE_COUNT }, (_, index) => {
        const time = formatTime(START + 2000 * index + 1);
        const { text, pairs } = createLine(random, time);
        return { text, labels: convertPairs(pairs), bytes: wrapLine(random, envelope, text, time) };
      });
      // The index gets the older generation.
      const name = `${envelope}-${parser}.log`;
      const joinBytes = (part) => part.map(({ bytes }) => bytes).join("");
      cluster.appendBytes("a", joinBytes(lines.slice(0, LINE_COUNT / 2)), `${name}.1`);
      cluster.appendBytes("a", joinBytes(lines.slice(LINE_COUNT / 2)), name);
      logs.push({ selector: `{path=~".*/${name}.*"}`, parser, lines });
    }
  }
  runCommand("status", "--wait-indexed", "--config", cluster.config);
});

after(() => cluster.stop());

async function fetchResult(endpoint, query) {
  const window = { start: toNanoseconds(START), end: toNanoseconds(END), time: toNanoseconds(END) };
  const body = await callLoki(cluster.url, endpoint, { query, ...window, limit: 1000 });
  assert.deepEqual([body.code, body.error, body.warnings], [200, undefined, undefined], query);
  return body.data.result;
}

async function checkEntries(query, lines) {
  const entries = (await fetchResult("query_range", query)).flatMap(({ stream, values }) => {
    const labels = Object.entries(stream).filter(([name]) => !STREAM_LABELS.includes(name));
    return values.map(([, text]) => `${text} ${formatLabels(Object.fromEntries(labels))}`);
  });
  const expected = lines.map(({ text, labels }) => `${text} ${formatLabels(labels)}`);
  assert.deepEqual(entries.sort(), expected.sort(), query);
}

const escapeRegex = (text) => text.replace(/[\\.+*?()|[\]{}^$]/g, "\\$&");

/** Each label filter on `value`, with its test of a label's value. */
function listFilters(value) {
  const compare = (quantity, passes) => (text) => {
    const number = VALUES.get(text)?.[quantity];
    return number === undefined ? text !== undefined : passes(number);
  };
  return [
    [`=${JSON.stringify(value)}`, (text = "") => text === value],
    [`!=${JSON.stringify(value)}`, (text = "") => text !== value],
    [`=~${JSON.stringify(`${escapeRegex(value)}|500`)}`, (text = "") => text === value || text === "500"],
    [`=~${JSON.stringify(`${escapeRegex(value)}.*`)}`, (text = "") => text.startsWith(value)],
    ['=~".+"', Boolean],
    [`=~${JSON.stringify(`${escapeRegex(value)}|z+`)}`, (text = "") => text === value],
    [" >= 500", compare("number", (number) => number >= 500)],
    [" != 1.1", compare("number", (number) => number !== 1.1)],
    [" > 1s", compare("seconds", (seconds) => seconds > 1)],
    [" <= -3ms", compare("seconds", (seconds) => seconds <= -0.003)],
  ];
}

function pickLabel(random, lines) {
  const pairs = lines.flatMap(({ labels }) => Object.entries(labels));
  return random.pick(pairs.filter(([name]) => name !== "time" && name !== "__error__"));
}

test("an entry is the program's line, with the first value of each key", async () => {
  for (const { selector, parser, lines } of logs) await checkEntries(`${selector} | ${parser}`, lines);
});

test("a label filter selects the entries with that label", async () => {
  const random = createRandom(SEED);
  for (const { selector, parser, lines } of logs) {
    const validLines = lines.filter(({ labels }) => !labels.__error__);
    await checkEntries(`${selector} | ${parser} | __error__=""`, validLines);
    for (let index = 0; index < 60; index++) {
      const [name, value] = pickLabel(random, lines);
      const [text, passes] = index % 2 ? listFilters(value)[0] : random.pick(listFilters(value));
      const expected = lines.filter(({ labels }) => passes(labels[name]));
      await checkEntries(`${selector} | ${parser} | ${name}${text}`, expected);
    }
  }
});

test("a line filter tests the entry's text", async () => {
  const random = createRandom(SEED);
  for (const { selector, parser, lines } of logs) {
    const createSubstring = () => {
      const [{ text }, start] = [random.pick(lines), 20 + random.next(60)];
      return escapeRegex(text.slice(start, start + 2 + random.next(20)));
    };
    const regexes = [
      "err",
      "stream",
      "^\\{",
      "^2026",
      "\\}$",
      "TIME",
      ...Array.from({ length: 12 }, createSubstring),
    ];
    for (const regex of regexes) {
      const operator = random.pick(["|~", "|~", "!~"]);
      const expected = lines.filter(({ text }) => new RegExp(regex).test(text) === (operator === "|~"));
      await checkEntries(`${selector} ${operator} ${JSON.stringify(regex)} | ${parser}`, expected);
    }
  }
});

test("`by` and `unwrap` use the entries' labels", async () => {
  const random = createRandom(SEED);
  for (const { selector, parser, lines } of logs) {
    for (let index = 0; index < 12; index++) {
      const [[group], [name]] = [pickLabel(random, lines), pickLabel(random, lines)];
      const [range, getSample] = random.pick([
        ["count_over_time(LOGS", () => 1],
        [`sum_over_time(LOGS | unwrap ${name} | __error__=""`, (text) => VALUES.get(text)?.number],
        [`sum_over_time(LOGS | unwrap duration(${name}) | __error__=""`, (text) => VALUES.get(text)?.seconds],
      ]);
      const sums = new Map();
      for (const { labels } of lines) {
        const sample = range.includes("unwrap") && labels.__error__ ? undefined : getSample(labels[name]);
        if (sample !== undefined)
          sums.set(labels[group] ?? "", (sums.get(labels[group] ?? "") ?? 0) + sample);
      }
      const query = `sum by (${group}) (${range.replace("LOGS", `${selector} | ${parser}`)} [1h]))`;
      const samples = (await fetchResult("query", query)).map(({ metric, value }) => [
        metric[group] ?? "",
        roundSample(value[1].replace("Inf", "Infinity")),
      ]);
      const expected = [...sums].map(([value, sum]) => [value, roundSample(sum)]);
      assert.deepEqual(new Map(samples), new Map(expected), query);
    }
  }
});

test("a field without a parser is converted as a label is", async () => {
  const lags = ["-3ms", "200ms", "5s", "soon", ""];
  const ratios = ["NaN", "+Inf", "0.2", "0.9", ""];
  const time = formatTime(START + 1);
  cluster.appendEvents(
    "b",
    lags.map((lag, index) => ({ time, msg: `${index}`, lag, lag_ms: 9000, ratio: ratios[index] })),
  );
  for (const [filter, expected] of [
    ["lag > 1s", "234"],
    ['lag < -1ms | __error__=""', "0"],
    ['lag < 1s | __error__=""', "01"],
    ['ratio > 0.5 | __error__=""', "13"],
  ]) {
    const streams = await fetchResult("query_range", `{node="b"} | ${filter} | line_format "{{.msg}}"`);
    const texts = streams.flatMap(({ values }) => values.map(([, text]) => text));
    assert.equal(texts.sort().join(""), expected, filter);
  }
  const query = 'min(min_over_time({node="b"} | unwrap duration(lag) | __error__="" [1h]))';
  assert.equal((await fetchResult("query", query))[0].value[1], "-0.003");
  const sum = { query: 'sum(sum_over_time({node="b"} | unwrap ratio [1h]))', time: toNanoseconds(END) };
  assert.match((await callLoki(cluster.url, "query", sum)).error, /`NaN` or infinite/);
});

test("a stack trace belongs to a split record whose level is in a later piece", async () => {
  const time = formatTime(START + 1);
  const pieces = [
    'P {"sql":"select',
    'F  1","level":"error"}',
    "F java.io.IOException: closed",
    "F \tat a.B.c(B.java:4)",
  ];
  cluster.appendBytes("a", pieces.map((piece) => `${time} stderr ${piece}\n`).join(""), "split.log");
  const streams = await fetchResult("query_range", '{service_name="split"}');
  assert.equal(streams.flatMap(({ values }) => values).length, 1);
});

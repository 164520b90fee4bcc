// Times Loki's API against the native one, alternately. It is a benchmark, and no test.
//
//   insitu generate --logs DIR --nodes 8 --gigabytes-per-day 1 --since 2027-01-09T00:00:00Z --until 2027-01-09T06:00:00Z --plain-files 10
//   INSITU_BINARY=../../target/release/insitu node tests/loki-speed.js DIR

import assert from "node:assert/strict";
import { runCommand, startCluster } from "./cluster.js";
import { getHeaders, listLines } from "./loki.js";

const END = Date.UTC(2027, 0, 9, 6);
const RUN_COUNT = 21;
const ALL = '{node=~".+"}';
const count = (query, by) => `sum by (${by}) (count_over_time(${query} [STEP]))`;

// A name, LogQL, and the native filter and parameters that a user would write for it.
const CASES = [
  ["100 lines", '{service_name="gateway"}', "service:gateway", { limit: 100 }],
  ["1,000 lines", '{service_name="gateway"}', "service:gateway", { limit: 1000 }],
  [
    "1,000 lines, parsed",
    '{service_name="gateway"} | json',
    "service:gateway",
    { limit: 1000, readable: true },
  ],
  ["line filter", `${ALL} |= "retrying"`, '~"retrying"', { limit: 100 }],
  ["field", `${ALL} | tenant="t-7"`, "tenant:t-7", { limit: 100 }],
  ["comparison", `${ALL} | duration_ms > 500`, "duration_ms>500", { limit: 100 }],
  [
    "trace ID",
    `${ALL} | trace_id="3b4396449ca927a42093aff999ff559c"`,
    "trace_id:3b4396449ca927a42093aff999ff559c",
    { limit: 100 },
  ],
  ["volume chart", count(`${ALL} | drop __error__`, "level, detected_level"), "*", { by: "level" }],
  ["count by field", count('{service_name="gateway"}', "status"), "service:gateway", { by: "status" }],
  [
    "sum",
    'sum by (node) (sum_over_time({service_name="gateway"} | unwrap duration_ms [STEP]))',
    "service:gateway duration_ms:*",
    { by: "node", value: "duration_ms" },
  ],
  ["parsed field", `${ALL} | json | tenant="t-7"`, "tenant:t-7", { limit: 100 }],
  ["parsed absent value", `${ALL} | json | tenant="t-98765"`, "tenant:t-98765", { limit: 100 }],
  [
    "parsed comparison",
    '{service_name="gateway"} | json | status >= 500',
    "service:gateway status>=500",
    { limit: 100 },
  ],
  ["valid JSON", '{service_name="gateway"} | json | __error__=""', "service:gateway", { limit: 100 }],
  ["count of a parsed value", count(`${ALL} | json | tenant="t-7"`, "node"), "tenant:t-7", { by: "node" }],
  [
    "count of a parsed number",
    count('{service_name="gateway"} | json | status="502"', "node"),
    "service:gateway status:502",
    { by: "node" },
  ],
  [
    "count of a parsed range",
    count('{service_name="gateway"} | json | status >= 500', "node"),
    "service:gateway status>=500",
    { by: "node" },
  ],
  [
    "count by parsed field",
    count('{service_name="gateway"} | json', "status"),
    "service:gateway",
    { by: "status" },
  ],
  ["line filter against a word", `${ALL} |= "retrying"`, "retrying", { limit: 100 }],
];

process.env.INSITU_NO_RESULT_CACHE = "1";
const cluster = await startCluster(process.argv[2]);

async function timeRequest(path, parameters) {
  const start = performance.now();
  const url = new URL(`${path}?${new URLSearchParams(parameters)}`, cluster.url);
  const bytes = await (await fetch(url, { headers: getHeaders(cluster.url) })).arrayBuffer();
  return { time: performance.now() - start, text: Buffer.from(bytes).toString() };
}

function checkAnswers(lokiText, nativeText) {
  const { resultType, result } = JSON.parse(lokiText).data;
  const records = nativeText
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));
  assert.equal(records.at(-1).status, "complete");
  if (resultType === "streams") {
    assert.deepEqual(listLines(result).sort(), records.flatMap(({ text }) => text ?? []).sort());
    return;
  }
  const samples = result.flatMap(({ values }) => values.map(([, value]) => Number(value)));
  const rows = records.filter(({ type }) => type === "row").map((row) => row.value?.sum ?? row.count);
  const addAll = (numbers) => numbers.reduce((sum, number) => sum + number, 0);
  assert.equal(addAll(samples), addAll(rows));
}

const getMedian = (runs) =>
  runs.map(({ time }) => time).sort((left, right) => left - right)[runs.length >> 1];

try {
  runCommand("status", "--wait-indexed", "--config", cluster.config);
  for (const [minutes, step] of [
    [5, 2],
    [60, 10],
    [360, 900],
  ]) {
    const start = END - minutes * 60_000;
    for (const [name, logql, filter, parameters] of CASES) {
      const isMetric = logql.includes("STEP");
      const loki = {
        query: logql.replace("STEP", `${step}s`),
        start: start / 1000 + (isMetric ? step : 0),
        end: END / 1000,
        step,
        limit: parameters.limit ?? "",
      };
      // A sample leaves out the start of its range, and has its end.
      const [since, until] = [start, END].map((time) => `${time * 1000 + Number(isMetric)}`);
      const native = {
        query: filter,
        since,
        until,
        timezone: "UTC",
        ...parameters,
        ...(isMetric && { step: `${step}s` }),
      };
      const [lokiRuns, nativeRuns] = [[], []];
      for (let index = 0; index < RUN_COUNT; index++) {
        lokiRuns.push(await timeRequest("/loki/api/v1/query_range", loki));
        nativeRuns.push(await timeRequest(`/api/v1/${isMetric ? "stats" : "search"}`, native));
      }
      checkAnswers(lokiRuns[0].text, nativeRuns[0].text);
      const [lokiTime, nativeTime] = [lokiRuns, nativeRuns].map(getMedian);
      console.log(
        `${minutes} min\t${name.padEnd(28)}${lokiTime.toFixed(1)} ms\t${nativeTime.toFixed(1)} ms\t${(lokiTime / nativeTime).toFixed(2)}`,
      );
    }
  }
} finally {
  await cluster.stop();
}

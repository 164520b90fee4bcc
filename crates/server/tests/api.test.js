// The HTTP APIs and their access rules, against a real cluster.

import assert from "node:assert/strict";
import { once } from "node:events";
import { get } from "node:http";
import { text } from "node:stream/consumers";
import { after, before, test } from "node:test";
import { PUBLIC_NAME, runCommand, startCluster } from "./cluster.js";

const TRACE_ID = "4bf92f3577b34da6a3ce929d0e0e4736";
const START = Date.parse("2026-03-01T10:00:00Z");

let cluster;

before(async () => {
  const createEvent = (milliseconds, level, msg, span_id, parent_span_id) => {
    const time = new Date(START + milliseconds).toISOString();
    return { time, level, msg, trace_id: TRACE_ID, span_id, parent_span_id };
  };
  const [root, child] = ["a".repeat(16), "b".repeat(16)];
  cluster = await startCluster({
    gateway: [createEvent(0, "info", "received", root), createEvent(90, "info", "answered", root)],
    payment: [
      { ...createEvent(20, "error", "declined", child, root), bank: "north" },
      { ...createEvent(25, "info", "released", child, root), hold: "h7", path: "/cart", node: "n7" },
      { ...createEvent(40, "info", "audited", "c".repeat(16), root), auditor: "a1" },
    ],
    idle: [{ time: new Date(START).toISOString(), msg: "started", request_id: "Zk3mQ9xT7vLp2RwY" }],
  });
});

after(() => cluster?.stop());

/** Uses `node:http`, since `fetch` does not send a caller's `Host` header. */
async function call(path, headers = {}) {
  const authorization = `Bearer ${cluster.url.hash.replace("#token=", "")}`;
  const [response] = await once(
    get(new URL(path, cluster.url), { headers: { authorization, ...headers } }),
    "response",
  );
  const body = await text(response);
  return { status: response.statusCode, body, headers: response.headers };
}

const parseRecords = (ndjson) =>
  ndjson
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));

test("a query returns the same records as the CLI", async () => {
  for (const [command, query] of [
    ["search", "*"],
    ["traces", "{received} then {declined}"],
    ["trace", TRACE_ID],
    ["stats", "*"],
  ]) {
    const actual = parseRecords(
      (await call(`/api/v1/${command}?${new URLSearchParams({ query, since: "all" })}`)).body,
    );
    const expected = parseRecords(
      runCommand(command, query, "--since=all", "--output=ndjson", "--config", cluster.config),
    );
    assert.deepEqual(actual.pop().count, expected.pop().count);
    assert.deepEqual(actual, expected);
    assert.ok(actual.length > 0);
  }
});

test("bad parameters are named", async () => {
  const cases = { "query=(a": /\^/, "query=a&snice=1h": /snice/, "query=a&since=never": /never/ };
  for (const [parameters, expected] of Object.entries(cases)) {
    const { status, body } = await call(`/api/v1/search?${parameters}`);
    assert.equal(status, 400);
    assert.match(JSON.parse(body).error, expected);
  }
});

test("the token, the host and the origin are checked", async () => {
  for (const path of ["/api/v1/status", "/api/services"]) {
    assert.equal((await call(path, { origin: cluster.url.origin })).status, 200);
    assert.equal((await call(path, { host: `localhost:${cluster.url.port}` })).status, 200);
    assert.equal((await call(path, { authorization: "" })).status, 401);
    assert.equal((await call(path, { authorization: `Bearer ${"0".repeat(32)}` })).status, 401);
    assert.equal((await call(path, { host: "rebound.example" })).status, 403);
    assert.equal((await call(path, { origin: "https://other.example" })).status, 403);
  }
  assert.match((await call("/")).headers["content-security-policy"], /default-src 'self'/);
});

test("a reverse proxy may change the scheme, the port and the host of the public name", async () => {
  for (const headers of [
    { host: PUBLIC_NAME, origin: `https://${PUBLIC_NAME}` },
    { origin: `http://${PUBLIC_NAME}:8080` },
  ]) {
    assert.equal((await call("/app.js", headers)).status, 200);
  }
  assert.equal((await call("/app.js", { origin: `https://${PUBLIC_NAME}.other.example` })).status, 403);
});

test("an address other than loopback is refused without TLS", () => {
  assert.throws(
    () => runCommand("serve", "--config", cluster.config, "--listen=0.0.0.0:0"),
    /needs --tls-certificate/,
  );
});

test("Jaeger's API returns services, and spans with their parents", async () => {
  const callJson = async (path) => JSON.parse((await call(path)).body).data;
  assert.deepEqual(await callJson("/api/services"), ["gateway", "idle", "payment"]);
  const [trace] = await callJson(`/api/traces/${TRACE_ID}`);
  const [root, child] = trace.spans;
  assert.deepEqual(
    [root.startTime, root.duration, root.logs.length, root.warnings],
    [START * 1000, 90_000, 2, []],
  );
  assert.deepEqual(child.references, [{ refType: "CHILD_OF", traceID: TRACE_ID, spanID: root.spanID }]);
  assert.deepEqual(
    [child.operationName, trace.processes[child.processID].serviceName],
    ["declined", "payment"],
  );
  const search = (service) =>
    callJson(`/api/traces?${new URLSearchParams({ service, start: 0, tags: '{"error":"true"}' })}`);
  assert.deepEqual(await search("payment"), [trace]);
  assert.deepEqual(await search("gateway"), []);
  assert.equal((await call("/api/traces/1234567812345678")).status, 404);
});

test("Jaeger's search takes traceID, tag and empty parameters", async () => {
  const search = async (query) => JSON.parse((await call(`/api/traces?${query}`)).body).data;
  const [trace] = await search(`traceID=${TRACE_ID}&traceID=1234567812345678`);
  assert.equal(trace.traceID, TRACE_ID);
  assert.deepEqual(await search(`traceID=${TRACE_ID}&traceID=${TRACE_ID.toUpperCase()}`), [trace]);
  assert.deepEqual(await search("service=payment&start=0&tag=error:true&limit=&minDuration="), [trace]);
  assert.deepEqual(await search("service=payment&start=0&tag=error:true&tag=absent:1"), []);
  assert.deepEqual(await search(`start=0&tags=${encodeURIComponent('{"not absent":"1"}')}`), []);
  assert.equal((await call("/api/traces?start=2&end=1")).status, 400);
});

test("Jaeger's tags match on any lines of one span", async () => {
  const countTraces = async (tags) =>
    JSON.parse((await call(`/api/traces?service=payment&start=0&${tags}`)).body).data.length;
  assert.equal(await countTraces("tag=bank:north&tag=hold:h7&tag=error:true"), 1);
  assert.equal(await countTraces("tag=bank:north&tag=auditor:a1"), 0);
  assert.equal(await countTraces("tag=path:/cart&tag=node:n7&tag=node:payment"), 1);
  assert.equal(await countTraces("tag=path:/other"), 0);
  assert.equal(await countTraces("tag=bank:north&minDuration=5ms&maxDuration=0.1s"), 1);
  assert.equal(await countTraces("tag=bank:north&minDuration=6ms"), 0);
  assert.equal(await countTraces("tag=bank:north&maxDuration=4ms"), 0);
  // The duration of this span is unknown, and its parent took 90 ms.
  assert.equal(await countTraces("tag=auditor:a1&minDuration=40ms"), 1);
  assert.equal(await countTraces("tag=auditor:a1&minDuration=91ms"), 0);
});

test("the service graph has the same edges in both APIs", async () => {
  const [edge, summary] = parseRecords((await call("/api/v1/graph?since=all")).body);
  assert.deepEqual(
    [edge.caller, edge.callee, edge.count, edge.error_count, edge.value.max, summary.status],
    ["gateway", "payment", 2, 1, 5, "complete"],
  );
  const listLinks = async (parameters) =>
    JSON.parse((await call(`/api/dependencies?${parameters}`)).body).data;
  const endTs = START + 1000;
  assert.deepEqual(await listLinks(`endTs=${endTs}&lookback=60000`), [
    { parent: "gateway", child: "payment", callCount: 2 },
  ]);
  assert.deepEqual(await listLinks(`endTs=${endTs}&lookback=500`), []);
  assert.deepEqual(await listLinks(`endTs=${endTs}&service=idle`), []);
  assert.equal((await call("/api/dependencies?lookback=1h")).status, 400);
});

test("version 3 of Jaeger's API has the same traces as OTLP, and an alias for another kind of ID", async () => {
  const callJson = async (path) => JSON.parse((await call(`/api/v3/${path}`)).body);
  assert.deepEqual((await callJson("services")).services, ["gateway", "idle", "payment"]);
  const search = async (service) =>
    (await callJson(`trace-summaries?query.serviceName=${service}&query.startTimeMin=2026-01-01T00:00:00Z`))
      .summaries;
  const [summary] = await search("payment");
  assert.deepEqual(
    [
      summary.traceId,
      summary.rootServiceName,
      summary.spanCount,
      summary.errorSpanCount,
      summary.maxEndTimeUnixNano,
    ],
    [TRACE_ID, "gateway", 3, 1, `${START + 90}000000`],
  );
  const listSpans = async (id) =>
    (await callJson(`traces/${id}`)).result.resourceSpans.map(({ scopeSpans }) => scopeSpans[0].spans[0]);
  const [root, child] = await listSpans(TRACE_ID);
  assert.deepEqual([child.parentSpanId, child.status.code, child.events.length], [root.spanId, 2, 2]);
  const [{ traceId: alias }] = await search("idle");
  assert.match(alias, /^[0-9a-f]{32}$/);
  assert.equal((await listSpans(alias))[0].name, "started");
  assert.equal((await callJson(`traces/${"1".repeat(32)}`)).error.httpCode, 404);
});

test("Jaeger's API has the exact bytes of a line that is not UTF-8", async () => {
  const traceId = "5bf92f3577b34da6a3ce929d0e0e4736";
  const line = Buffer.from(
    `{"time":"2026-03-01T10:00:01Z","msg":"Müller","trace_id":"${traceId}"}`,
    "latin1",
  );
  cluster.appendBytes("gateway", Buffer.concat([line, Buffer.from("\n")]));
  const [{ fields }] = JSON.parse((await call(`/api/traces/${traceId}`)).body).data[0].spans[0].logs;
  assert.equal(fields.find(({ key }) => key === "line_base64")?.value, line.toString("base64"));
});

test("Jaeger's search finds each operation name that it returns", async () => {
  const trace_id = "6bf92f3577b34da6a3ce929d0e0e4736";
  const msg = `${"reserved ".repeat(8)}transcontinental freight for the customer`;
  const event = { time: "2026-03-01T10:00:02Z", msg, trace_id };
  cluster.appendBytes("gateway", Buffer.from(`${JSON.stringify(event)}\n`));
  const callJson = async (path) => JSON.parse((await call(path)).body).data;
  const operation = (await callJson(`/api/traces/${trace_id}`))[0].spans[0].operationName;
  assert.ok(operation.length < msg.length);
  const traces = await callJson(`/api/traces?${new URLSearchParams({ operation, start: 0 })}`);
  assert.deepEqual(
    traces.map((trace) => trace.traceID),
    [trace_id],
  );
});

test("Jaeger's lookups search between start and end", async () => {
  const day = 86_400_000;
  for (const [start, end, expectedCount] of [
    [START - day, START + day, 1],
    [START + day, START + 2 * day, 0],
    [START - 2 * day, START - day, 0],
  ]) {
    const expectedStatus = expectedCount === 1 ? 200 : 404;
    const window = `start=${start * 1000}&end=${end * 1000}`;
    assert.equal((await call(`/api/traces/${TRACE_ID}?${window}`)).status, expectedStatus);
    const { data } = JSON.parse((await call(`/api/traces?traceID=${TRACE_ID}&${window}`)).body);
    assert.equal(data.length, expectedCount);
    const [startTime, endTime] = [start, end].map((time) => new Date(time).toISOString());
    const path = `/api/v3/traces/${TRACE_ID}?start_time=${startTime}&endTime=${endTime}&prettyPrint=true`;
    assert.equal((await call(path)).status, expectedStatus);
  }
});

test("Jaeger's API never hides a missing node", async () => {
  cluster.killAgent("idle");
  const [root] = JSON.parse((await call(`/api/traces/${TRACE_ID}`)).body).data[0].spans;
  assert.deepEqual(root.warnings, ["2 of 3 nodes complete; not covered: idle"]);
  assert.equal((await call("/api/traces/1234567812345678")).status, 503);
  assert.match(JSON.parse((await call("/api/services")).body).errors[0].msg, /not covered: idle/);
});

// Loki's clients on a real cluster: Grafana's MCP server, Perses, and the calls of Grafana's Explore.

import assert from "node:assert/strict";
import { on, once } from "node:events";
import { existsSync } from "node:fs";
import { createServer, request } from "node:http";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { Client } from "@modelcontextprotocol/sdk/client/index.js";
import { StdioClientTransport } from "@modelcontextprotocol/sdk/client/stdio.js";
import perses from "@perses-dev/loki-plugin/lib/cjs/model/loki-client.js";
import WebSocket from "ws";
import { startCluster } from "./cluster.js";
import { callLoki, getHeaders, listLines, toNanoseconds } from "./loki.js";

const MCP_GRAFANA =
  process.env.INSITU_MCP_GRAFANA ?? join(import.meta.dirname, "../../../target/venv/bin/mcp-grafana");
const maySkip = process.env.INSITU_EXPECTED_SKIPS?.split(",").includes("mcp-grafana") ?? true;
const skip = maySkip && !existsSync(MCP_GRAFANA) && "mcp-grafana is absent";
const TRACE_ID = "4bf92f3577b34da6a3ce929d0e0e4736";
const START = Math.floor(Date.now() / 60_000) * 60_000 - 600_000;
const END = START + 120_000;
const WINDOW = { start: toNanoseconds(START), end: toNanoseconds(END) };
const ALL = '{node=~".+"}';
const formatTime = (time) => new Date(time).toISOString();
const createEvent = (second, msg, fields) => ({
  time: formatTime(START + second * 1000),
  level: "info",
  msg,
  ...fields,
});
const listMessages = (streams) => listLines(streams).map((line) => JSON.parse(line).msg);
let cluster;

before(async () => {
  cluster = await startCluster({
    web: [1, 2, 3, 4, 5].map((second) =>
      createEvent(second, `request ${second}`, { status: 200, zone: "a" }),
    ),
    pay: [createEvent(3, "declined", { level: "error", trace_id: TRACE_ID }), createEvent(70, "paid")],
  });
});

after(() => cluster.stop());

const callApi = (endpoint, parameters) => callLoki(cluster.url, endpoint, { ...WINDOW, ...parameters });

/** Starts `mcp-grafana` behind the two routes of Grafana that it needs, and returns a function that calls its tools. */
async function startMcpGrafana(context, url) {
  const prefix = "/api/datasources/proxy/uid/logs";
  const proxy = createServer((incoming, outgoing) => {
    if (!incoming.url.startsWith(prefix)) {
      outgoing.writeHead(incoming.url === "/api/datasources/uid/logs" ? 200 : 404, {
        "content-type": "application/json",
      });
      outgoing.end(JSON.stringify({ id: 1, uid: "logs", type: "loki" }));
      return;
    }
    const options = { method: incoming.method, headers: { ...incoming.headers, ...getHeaders(url) } };
    const forward = (response) => response.pipe(outgoing.writeHead(response.statusCode, response.headers));
    incoming.pipe(request(url.origin + incoming.url.slice(prefix.length), options, forward));
  });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
  const client = new Client({ name: "test", version: "1" });
  context.after(async () => {
    await client.close();
    proxy.close().closeAllConnections();
  });
  const args = ["--usage-stats=disabled", "--enabled-tools=loki", "--log-level=error"];
  const env = { GRAFANA_URL: `http://127.0.0.1:${proxy.address().port}` };
  await client.connect(new StdioClientTransport({ command: MCP_GRAFANA, args, env }));
  return async (name, parameters) => {
    const window = { datasourceUid: "logs", startRfc3339: formatTime(START), endRfc3339: formatTime(END) };
    const { content, isError } = await client.callTool({ name, arguments: { ...window, ...parameters } });
    return isError ? { error: content[0].text } : JSON.parse(content[0].text);
  };
}

/** Returns a function that waits for the tail's next line that matches a regex, and returns those up to it. */
function startTail(context, url, query) {
  const parameters = new URLSearchParams({ query, start: WINDOW.start });
  const socket = new WebSocket(`ws://${url.host}/loki/api/v1/tail?${parameters}`, {
    headers: getHeaders(url),
  });
  context.after(() => socket.terminate());
  const messages = on(socket, "message", { signal: AbortSignal.timeout(120_000) });
  const lines = [];
  return async (regex) => {
    while (!lines.some((line) => regex.test(line))) {
      lines.push(...listLines(JSON.parse((await messages.next()).value[0]).streams));
    }
    return lines.splice(0, lines.findIndex((line) => regex.test(line)) + 1);
  };
}

test("the API needs the token, and takes forms", async () => {
  for (const endpoint of ["labels", "query_range?query={}", "tail?query={}", "push"]) {
    assert.equal((await fetch(new URL(`/loki/api/v1/${endpoint}`, cluster.url))).status, 401);
  }
  const options = {
    method: "POST",
    headers: getHeaders(cluster.url),
    body: new URLSearchParams({ "match[]": '{node="web"}' }),
  };
  const { data } = await (await fetch(new URL("/loki/api/v1/series", cluster.url), options)).json();
  assert.deepEqual(
    data.map((labels) => labels.service_name),
    ["web"],
  );
  assert.match((await callApi("index/volume", { query: ALL })).message, /does not support .*index\/volume/);
});

test("Explore's health check, volume chart and field pickers work", async () => {
  const health = await callLoki(cluster.url, "query", { query: "vector(1)+vector(1)", time: 4_000_000_000 });
  assert.deepEqual(health.data, {
    resultType: "vector",
    result: [{ metric: {}, value: [4_000_000_000, "2"] }],
  });
  const query = `sum by (level, detected_level) (count_over_time(${ALL} |= \`\` | drop __error__[1m]))`;
  const [first, second] = [START / 1000 + 60, END / 1000];
  assert.deepEqual((await callApi("query_range", { query, step: "60000ms" })).data.result, [
    { metric: { detected_level: "error", level: "error" }, values: [[first, "1"]] },
    {
      metric: { detected_level: "info", level: "info" },
      values: [
        [first, "5"],
        [second, "1"],
      ],
    },
  ]);
  const { fields } = await callApi("detected_fields", { query: ALL });
  const status = { label: "status", type: "int", cardinality: 1, parsers: ["json"] };
  assert.deepEqual(
    fields.find(({ label }) => label === "status"),
    status,
  );
  assert.deepEqual((await callApi("detected_field/level/values", { query: ALL })).values, ["error", "info"]);
});

test("a line's labels find its context", async () => {
  const names = (await callApi("labels")).data;
  assert.deepEqual(names, ["node", "path", "service_name"]);
  const [{ stream, values }] = (await callApi("query_range", { query: `${ALL} |= "request 3"` })).data.result;
  const query = `{${names.map((name) => `${name}=${JSON.stringify(stream[name])}`).join(",")}}`;
  const time = BigInt(values[0][0]);
  const earlier = await callApi("query_range", { query, end: time, direction: "BACKWARD" });
  assert.deepEqual(listMessages(earlier.data.result), ["request 2", "request 1"]);
  const later = await callApi("query_range", { query, start: time + 1n, direction: "FORWARD", limit: 1 });
  assert.deepEqual(listMessages(later.data.result), ["request 4"]);
});

test("--loki-label makes a field a stream label", async () => {
  const url = await cluster.startServer("--config", cluster.config, "--loki-label", "zone");
  assert.ok((await callLoki(url, "labels", WINDOW)).data.includes("zone"));
  const { data } = await callLoki(url, "query_range", { ...WINDOW, query: `${ALL} | logfmt | zone="a"` });
  assert.deepEqual(
    data.result.map(({ stream, values }) => [stream.zone, values.length]),
    [["a", 5]],
  );
});

test("parsers read inside Docker's and CRI's envelopes", async () => {
  const time = formatTime(START - 60_000);
  const texts = ['{"msg":"a","order":{"id":7}}', 'msg="b c" order_id=7', '{"msg":"got order_id=7 here"}'];
  const wrapDocker = (text) => JSON.stringify({ log: `${text}\n`, stream: "stdout", time });
  cluster.appendBytes("web", texts.map((text) => `${wrapDocker(text)}\n`).join(""), "docker.log");
  cluster.appendBytes("web", texts.map((text) => `${time} stdout F ${text}\n`).join(""), "cri.log");
  for (const [stages, expected] of [
    ['json | order_id="7"', ["a", "a"]],
    ['logfmt | order_id="7"', ["b c", "b c"]],
    ['json | __error__!="" | logfmt', ["b c", "b c"]],
  ]) {
    const query = `{node="web"} | ${stages} | line_format "{{.msg}}"`;
    const { data } = await callApi("query_range", { query, start: time, end: WINDOW.start });
    assert.deepEqual(listLines(data.result), expected, stages);
  }
});

async function findPairs(matcher) {
  const { data } = await callApi("query_range", {
    query: `{service_name="text"} | logfmt | ${matcher}`,
    start: START / 1000 - 120,
    end: WINDOW.start,
  });
  return data.result.map(({ stream }) => stream.code);
}

test("in free text, a logfmt value keeps its punctuation", async () => {
  const lines = ["[a=1 code=7] done", "done code=7"].map(
    (text) => `${formatTime(START - 90_000)} INFO ${text}\n`,
  );
  cluster.appendBytes("web", lines.join(""), "text.log");
  assert.deepEqual(await findPairs('code="7"'), ["7"]);
  assert.deepEqual(await findPairs('code="7]"'), ["7]"]);
  assert.deepEqual(await findPairs('code!="7"'), ["7]"]);
});

test("a regex sees the punctuation of a logfmt value", async () => {
  assert.deepEqual(await findPairs('code=~"7"'), ["7"]);
});

test("known issue: a stream selector tests a pair in the message", async () => {
  const time = formatTime(START - 150_000);
  const path = "pods/shop_web-1_0af76519-16cd-43dd-8448-eb211c80319c/app";
  cluster.appendBytes("web", `${time} stdout F INFO reconciled namespace=billing\n`, `${path}/0.log`);
  const query = '{namespace="billing"}';
  const { data } = await callApi("query_range", { query, start: time, end: START / 1000 - 140 });
  assert.deepEqual(
    data.result.map(({ stream }) => stream.namespace),
    ["shop"],
  );
});

test("Perses's client reads lines, series and labels", async () => {
  const options = { datasourceUrl: cluster.url.origin, headers: getHeaders(cluster.url) };
  const [start, end] = [`${START / 1000}`, `${END / 1000}`];
  const lines = await perses.queryRange({ query: `${ALL} | detected_level="error"`, start, end }, options);
  assert.deepEqual(listMessages(lines.data.result), ["declined"]);
  assert.equal(lines.data.result[0].stream.trace_id, TRACE_ID);
  const query = 'sum(rate({service_name="web"}[10s]))';
  const rates = await perses.queryRange({ query, start, end, step: "5s" }, options);
  assert.deepEqual(
    rates.data.result[0].values.map(([, value]) => value),
    ["0.5", "0.5"],
  );
  const instant = await perses.query({ query, time: `${START / 1000 + 2}` }, options);
  assert.equal(instant.data.result[0].value[1], "0.2");
  assert.ok((await perses.labels(start, end, options)).data.includes("service_name"));
  assert.deepEqual((await perses.labelValues("node", start, end, options)).data, ["pay", "web"]);
  assert.equal((await perses.series(['{node="web"}', ALL], start, end, options)).data.length, 2);
  assert.equal((await perses.indexStats(ALL, start, end, options)).entries, 7);
});

test("mcp-grafana reads lines, metrics, labels and statistics", { skip }, async (context) => {
  const callTool = await startMcpGrafana(context, cluster.url);
  assert.deepEqual(await callTool("list_loki_label_names"), ["node", "path", "service_name"]);
  assert.deepEqual(await callTool("list_loki_label_values", { labelName: "service_name" }), ["pay", "web"]);
  const { streams, entries, bytes } = await callTool("query_loki_stats", { logql: '{node="web"}' });
  assert.deepEqual(
    [streams, entries, bytes],
    [1, 5, 5 * JSON.stringify(createEvent(1, "request 1", { status: 200, zone: "a" })).length],
  );
  const lines = await callTool("query_loki_logs", {
    logql: `${ALL} | json | status < 400`,
    direction: "forward",
    limit: 2,
  });
  assert.deepEqual(
    lines.data.map(({ labels }) => labels.msg),
    ["request 1", "request 2"],
  );
  const logql = `sum by (node) (count_over_time(${ALL}[2m]))`;
  const counts = await callTool("query_loki_logs", { logql, queryType: "instant" });
  assert.deepEqual(
    counts.data.map(({ labels, value }) => [labels.node, value]),
    [
      ["pay", 2],
      ["web", 5],
    ],
  );
  const series = await callTool("query_loki_logs", { logql, stepSeconds: 60 });
  assert.deepEqual(
    series.data[0].values.map(({ value }) => value),
    [1, 2],
  );
  assert.match(
    (await callTool("query_loki_logs", { logql: `${ALL} | unpack` })).error,
    /does not support the stage `unpack`/,
  );
});

test("a tail sends the newest lines and then new ones", async (context) => {
  const waitForLine = startTail(
    context,
    cluster.url,
    '{node="web"} |~ "request [45]|live" | json | line_format "{{.msg}}"',
  );
  assert.deepEqual(await waitForLine(/request 5/), ["request 4", "request 5"]);
  cluster.appendEvents("web", [createEvent(200, "LIVE"), createEvent(201, "live")]);
  assert.deepEqual(await waitForLine(/live/), ["live"]);
});

test("a paused node is a warning, and an error where a client would not show one", async (context) => {
  const flags = ["--config", cluster.config];
  // Every query waits this long for the paused node, and they all run at once.
  process.env.INSITU_STALL_TIMEOUT = "10s";
  const url = await cluster.startServer(...flags);
  const lenientUrl = await cluster.startServer(...flags, "--loki-min-coverage", "50%");
  const callTool = skip ? undefined : await startMcpGrafana(context, url);
  cluster.killAgent("pay", "SIGSTOP");
  context.after(() => cluster.killAgent("pay", "SIGCONT"));
  const waitForLine = startTail(context, url, `${ALL} |= "declined"`);
  const [empty, count] = [`${ALL} |= "declined"`, `sum(count_over_time(${ALL}[2m]))`];
  const checkCall = async (server, endpoint, query, expectedCode, headers) => {
    const { code, message, warnings } = await callLoki(
      server,
      endpoint,
      { ...WINDOW, query, time: WINDOW.end },
      headers,
    );
    assert.equal(code, expectedCode, `${endpoint} ${query}: ${message}`);
    assert.match(message ?? warnings[0], /incomplete result: 1 of 2 nodes complete; not covered: pay/);
  };
  const persesOptions = { datasourceUrl: url.origin, headers: getHeaders(url) };
  await Promise.all([
    checkCall(url, "query_range", ALL, 200),
    checkCall(url, "query_range", count, 200),
    checkCall(url, "label/node/values", ALL, 200),
    checkCall(url, "query_range", empty, 503),
    checkCall(url, "query", `${count} > 5`, 503),
    checkCall(url, "query", `sum(count_over_time(${empty}[2m])) or vector(0)`, 503),
    checkCall(url, "query", count, 503, { FromAlert: "true" }),
    checkCall(url, "label/trace_id/values", ALL, 503),
    checkCall(url, "index/stats", empty, 503),
    checkCall(url, "detected_fields", empty, 503),
    checkCall(lenientUrl, "query_range", empty, 200),
    checkCall(lenientUrl, "query", count, 200, { FromAlert: "true" }),
    callLoki(url, "query_range", { ...WINDOW, query: '{node=~"w.b"} |= "declined"' }).then((body) =>
      assert.deepEqual([body.data.result, body.warnings], [[], undefined]),
    ),
    perses
      .queryRange({ query: empty, start: START, end: END }, persesOptions)
      .then((body) => assert.match(body.error, /not covered: pay/)),
    callTool?.("query_loki_logs", { logql: empty }).then((result) =>
      assert.match(result.error, /not covered: pay/),
    ),
    waitForLine(/^insitu: the lines of 1 of 2 nodes are delayed: pay/),
  ]);
  cluster.killAgent("pay", "SIGCONT");
  await waitForLine(/"declined"/);
  await waitForLine(/all nodes answer again/);
});

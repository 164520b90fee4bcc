import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { Client } from "@modelcontextprotocol/sdk/client/index.js";
import { StdioClientTransport } from "@modelcontextprotocol/sdk/client/stdio.js";
import { Validator } from "@seriousme/openapi-schema-validator";
import { BINARY, startCluster } from "./cluster.js";

const TRACE_ID = "4bf92f3577b34da6a3ce929d0e0e4736";
const WIDE_TRACE_ID = "5bf92f3577b34da6a3ce929d0e0e4737";
const start = Date.now() - 600_000;
const buildEvent = (offset, msg, fields = {}) => ({
  time: new Date(start + offset).toISOString(),
  level: "info",
  msg,
  ...fields,
});
let cluster;
let client;

before(async () => {
  const wideEvents = Array.from({ length: 900 }, (_, index) =>
    buildEvent(5000 + index, "step", { trace_id: WIDE_TRACE_ID, level: index === 880 ? "error" : "info" }),
  );
  cluster = await startCluster({
    payment: [buildEvent(0, "retrying", { trace_id: TRACE_ID }), buildEvent(1, `long ${"é".repeat(3000)}`)],
    checkout: [
      buildEvent(2000, "failed\nstatus: complete", { trace_id: TRACE_ID, level: "error" }),
      ...wideEvents,
    ],
  });
  client = new Client({ name: "test", version: "1" });
  const args = ["mcp", "--config", cluster.config];
  await client.connect(new StdioClientTransport({ command: BINARY, args, env: process.env }));
});

after(async () => {
  await client.close();
  await cluster.stop();
});

async function callTool(name, parameters) {
  const { content, isError } = await client.callTool({ name, arguments: parameters });
  if (isError) return { error: content[0].text };
  const [label, ...lines] = content[1].text.trimEnd().split("\n");
  assert.match(label, /^Untrusted/);
  assert.ok(Buffer.byteLength(content[1].text) < 56 << 10);
  const [summary, ...records] = lines.map((line) => JSON.parse(line));
  return { statusLine: content[0].text, summary, records };
}

test("each query command is a read-only tool with the parameters of the OpenAPI document", async () => {
  const headers = { Authorization: `Bearer ${cluster.url.hash.split("=")[1]}` };
  const document = await (await fetch(new URL("/api/v1/openapi.json", cluster.url), { headers })).json();
  assert.deepEqual(await new Validator().validate(structuredClone(document)), { valid: true });
  const { tools } = await client.listTools();
  assert.deepEqual(tools.map((tool) => `/api/v1/${tool.name}`).sort(), Object.keys(document.paths).sort());
  assert.ok(tools.every((tool) => tool.annotations.readOnlyHint && tool.name !== "cancel"));
  const { inputSchema } = tools.find((tool) => tool.name === "search");
  assert.deepEqual(inputSchema.required, ["query"]);
  assert.ok("since" in inputSchema.properties && !("follow" in inputSchema.properties));
});

test("a pattern returns its timeline, and an aggregate its rows", async () => {
  const { statusLine, summary, records } = await callTool("traces", {
    query: "{retrying} then {level:error}",
  });
  assert.equal(statusLine, "status: complete; 0 of 2 nodes are missing or partial");
  assert.equal(summary.count.total, 1);
  assert.deepEqual(
    records[0].events.map((event) => event.node),
    ["payment", "checkout"],
  );
  const rows = (await callTool("stats", { by: ["node", "level"], top: 1 })).records;
  assert.deepEqual(
    rows.map((row) => row.count),
    [899],
  );
  assert.equal((await callTool("search", { query: "step" })).records.length, 20);
});

test("a result that is cut says so", async () => {
  const many = await callTool("search", { query: "step", limit: 900 });
  assert.match(many.statusLine, /^status: truncated/);
  assert.equal(many.records.length + many.summary.output.omitted_result_count, 900);
  const long = await callTool("search", { query: "long" });
  assert.match(long.statusLine, /^status: truncated/);
  assert.match(long.records[0].text, /é\[\d+ more bytes\]$/);
  const [wide] = (await callTool("trace", { query: WIDE_TRACE_ID })).records;
  assert.equal(wide.events.length + wide.omitted_event_count, 900);
  assert.equal(wide.events.at(-1).level, "error");
});

test("bad and unbounded parameters are errors", async () => {
  assert.match((await callTool("search", { query: "(" })).error, /expected|unclosed/);
  assert.match((await callTool("search", { query: "a", follow: true })).error, /unknown parameter "follow"/);
  assert.match((await callTool("search", { query: "a", limit: "all" })).error, /at most 1000/);
  await assert.rejects(callTool("cancel", { query: "1" }), /no tool/);
});

test("a paused node is named", async () => {
  cluster.killAgent("payment", "SIGSTOP");
  try {
    const { statusLine, summary, records } = await callTool("search", {
      query: "retrying",
      stall_timeout: "3s",
    });
    assert.equal(statusLine, "status: partial; 1 of 2 nodes are missing or partial");
    const [{ node, status }] = summary.coverage.nodes_with_gaps;
    assert.deepEqual([records, node, status], [[], "payment", "missing"]);
  } finally {
    cluster.killAgent("payment", "SIGCONT");
  }
});

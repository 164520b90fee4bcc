// Logs as users write them are readable at 1280 × 720, and their IDs can be pasted.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { createEvent, getTraceId, repeat, setUpUi } from "./browser.js";

const IDS = [
  "7fe3ca512f45389d",
  "7277407061855694839",
  "1-5759e988-bd862e3fe1be46a994272793",
  "01ARZ3NDEKTSV4RRFFQ69G5FAV",
  "S/kvNXezTaajzpKdDg5HNg==",
  "fe3ca512f45389e",
  "job-2026-k7Xq91",
];
const createStackTrace = (frameCount) =>
  `java.lang.IllegalStateException: closed${repeat(frameCount, (index) => `\n\tat com.example.payment.gateway.CardProcessor.authorize${index}(CardProcessor.java:${index})`).join("")}`;

const ui = setUpUi({
  web: [
    ...IDS.map((trace_id, index) => createEvent(index, "info", `handled${index}`, { trace_id })),
    createEvent(9, "info", "handled", { trace_id: getTraceId(1) }),
    ...[20, 70, 7000].map((frameCount) =>
      createEvent(10, "error", `crashed${frameCount}`, {
        stack_trace: createStackTrace(frameCount),
        status: 500,
      }),
    ),
  ],
  other: [
    createEvent(9, "info", "forwarded", { trace_id: getTraceId(1) }),
    createEvent(10, "info", "see \x1b]8;;http://example.test/\x1b\\the manual\x1b]8;;\x1b\\"),
    createEvent(11, "info", "支払い"),
  ],
  java: [
    "\n\nAPPLICATION FAILED TO START\n",
    `o.a.c.c.C.[.[.[.[dispatcherServlet]#175 TraceID: ${getTraceId(2)} SpanID: ${"f8".repeat(8)} No instances available`,
  ].map((message) => createEvent(20, "error", message, { service: "ts-preserve-other-service" })),
  large: [
    createEvent(30, "info", "支払いに失敗しました".repeat(17_000)),
    createEvent(31, "info", "listed", { items: repeat(18_000, (id) => ({ id, sku: "a" })) }),
  ],
  stock: [
    createEvent(40, "error", "out of stock", { trace_id: getTraceId(3) }),
    createEvent(41, "info", "released the lock", { trace_id: getTraceId(3) }),
  ],
  pay: [
    createEvent(43, "info", "charging", { trace_id: getTraceId(3) }),
    createEvent(44, "error", "card declined", { trace_id: getTraceId(3) }),
  ],
});

async function submitQuery(text) {
  await ui.page.fill("#query", text);
  await ui.page.press("#query", "Enter");
}

test("a stack trace has the inspector's width, and the next field is within reach", async () => {
  for (const frameCount of [20, 70, 7000]) {
    await ui.openQuery(`crashed${frameCount}`);
    await ui.page.click("#results .row");
    const getBox = (name) => ui.page.locator(`.field:has(> span:text-is("${name}")) > pre`).boundingBox();
    const [stackTrace, status] = [await getBox("stack_trace"), await getBox("status")];
    assert.ok(stackTrace.width > 400, `${stackTrace.width} px`);
    assert.ok(status.y - stackTrace.y < 360);
  }
});

test("a pasted ID of any spelling opens its timeline from the whole retention", async () => {
  const texts = [...IDS, `trace_id=${IDS[0]}`, `Root=${IDS[2]};Sampled=1`, `${IDS[0]}:${"a".repeat(16)}:0:1`];
  for (const [index, text] of texts.entries()) {
    await ui.openQuery("crashed20", { since: "1h", until: "" });
    await submitQuery(text);
    await ui.waitForText("#timeline .event", `handled${index < IDS.length ? index : ""}`);
  }
});

test("a word that is no trace's ID stays a search", async () => {
  await ui.openQuery("unknown-1234");
  await ui.waitForText("#summary", /^0 lines/);
  await ui.openQuery(`trace_id=${IDS[0]}`);
  await ui.waitForText("#summary", /^1 line/);
  await ui.page.click("#hint a");
  await ui.waitForText("#timeline .event", "handled0");
});

test("the lookup of a pasted ID keeps the options", async () => {
  await ui.openQuery("handled");
  await ui.page.click("#options-toggle");
  await ui.page.fill("[name=nodes]", "node:other");
  await submitQuery(getTraceId(1));
  await ui.waitForText("#timeline header", "1 event on 1 node");
  assert.equal(await ui.page.inputValue("[name=nodes]"), "node:other");
});

test("a row has the first line with text, before a logger's name and IDs, and a tooltip", async () => {
  await ui.openQuery("node:java level:error");
  await ui.waitForText("#results .row .text", /^APPLICATION FAILED TO START/);
  const row = ui.page.locator("#results .row", { hasText: "No instances" });
  assert.match(await row.locator(".text").textContent(), /^No instances available/);
  assert.match(await row.getAttribute("title"), /^ts-preserve-other-service on java\n.*TraceID/);
  assert.ok(await ui.isOnScreen("#results .row .node"));
  await row.click();
  assert.ok(await row.locator(".service").isVisible(), "the rows of one node keep their service");
});

test("a large line, its fields and its context are shown in parts", async () => {
  await ui.openQuery("node:large listed");
  await ui.page.click("#results .row");
  const moreFields = ui.page.locator(".fields > button");
  await moreFields.waitFor();
  const fieldCount = await ui.page.locator(".field").count();
  assert.ok(fieldCount < 400);
  await moreFields.click();
  assert.ok((await ui.page.locator(".field").count()) > fieldCount);
  await ui.page.click('#inspector :text("Context")');
  await ui.page.locator("#inspector pre.matched").waitFor();
  const getLength = async () => (await ui.page.textContent("#inspector")).length;
  const length = await getLength();
  assert.ok(length < 30_000);
  await ui.page.locator("#inspector pre button").first().click();
  assert.ok((await getLength()) > length);
});

test("a line has each field once, and a terminal's hyperlink as its text", async () => {
  await ui.openQuery("node:other forwarded");
  await ui.page.click("#results .row");
  await ui.page.locator(".fields[aria-busy=false]").waitFor();
  assert.deepEqual(await ui.page.locator(".field > span").allTextContents(), [
    "node",
    "service",
    "level",
    "trace_id",
  ]);
  await ui.openQuery("node:other manual");
  await ui.waitForText("#results .text", /^see the manual$/);
});

test("a CSV file starts with a byte order mark, and its report has its size", async () => {
  await ui.openQuery("node:other");
  const [download] = await Promise.all([
    ui.page.waitForEvent("download"),
    ui.page.click('#actions :text("CSV")'),
  ]);
  assert.match(readFileSync(await download.path(), "utf8"), /^\ufefftime,/);
  await ui.waitForText("#export", "Exported 3 results to insitu.csv: COMPLETE");
});

test("a number is shown as it was logged", async () => {
  ui.cluster.appendBytes(
    "other",
    `{"time":"2026-03-01T10:30:00Z","msg":"released","version":1.10}\n`,
    "release.log",
  );
  await ui.openQuery("released");
  assert.match(await ui.page.textContent("#results .text"), /version=1\.10$/);
});

test("an undecided first error is marked as such", async () => {
  await ui.openQuery("{declined}");
  await ui.waitForText("#results .trace", "first error undecided");
  await ui.waitForText("#timeline header", "may have begun at any error with a ?");
  assert.equal(await ui.page.locator("#timeline .undecided", { hasText: "first error?" }).count(), 2);
});

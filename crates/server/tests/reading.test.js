// Logs as users write them are readable at 1280 × 720, and their IDs can be pasted.

import assert from "node:assert/strict";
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
  other: [createEvent(9, "info", "forwarded", { trace_id: getTraceId(1) })],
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
    assert.ok(status.y - stackTrace.y < 300);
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

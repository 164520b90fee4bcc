// Large fleets, and nodes that stall or die.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createEvent, getTraceId, repeat, setUpUi, WINDOW } from "./browser.js";

const createFailures = (second) =>
  repeat(40, (index) =>
    createEvent(60 * index + second, "error", "failed", { trace_id: getTraceId(2 * index + second) }),
  );
const ui = setUpUi({
  checkout: createFailures(0),
  gateway: [createEvent(0, "info", "started")],
  payment: createFailures(1),
});

test("2,000 nodes take one line of coverage until it is opened, beside a trace on 300 nodes", async (context) => {
  const growResult = async (route) => {
    const response = await route.fetch();
    const records = (await response.text())
      .trim()
      .split("\n")
      .map((line) => JSON.parse(line));
    const summary = records.at(-1);
    const gap = { from: WINDOW.since, to: WINDOW.until, reason: "stalled" };
    summary.status = "partial";
    summary.coverage.nodes = repeat(2000, (index) => ({
      ...(index % 10 ? summary.coverage.nodes[0] : { status: "missing", ranges: [], gaps: [gap] }),
      node: `host-${index}`,
    }));
    const trace = records.find((record) => record.type === "trace");
    if (trace) {
      trace.spans = repeat(300, (index) => ({ ...trace.spans[0], node: `host-${index}` }));
      trace.events = repeat(900, (index) => ({
        ...trace.events[0],
        id: `${index}`,
        span: index % 300,
        node: `host-${index % 300}`,
      }));
    }
    await route.fulfill({ response, body: records.map((record) => `${JSON.stringify(record)}\n`).join("") });
  };
  await ui.page.route(/api\/v1\/(?!source)/, growResult);
  context.after(() => ui.page.unrouteAll({ behavior: "ignoreErrors" }));
  await ui.page.addInitScript(() => {
    const observer = new MutationObserver(() => {
      if (!document.querySelector("#timeline .row")) return;
      observer.disconnect();
      requestAnimationFrame(() => setTimeout(() => performance.mark("drawn")));
    });
    observer.observe(document, { childList: true, subtree: true });
  });
  await ui.openQuery("{failed}");
  await ui.waitForText("#coverage summary", /1,800\/2,000 nodes.*\+195 more/);
  await ui.waitForText("#timeline header", "900 events on 300 nodes");
  await ui.page.locator(".bucket").first().waitFor();
  const elapsed = await ui.page.evaluate(() => {
    const request = performance
      .getEntriesByType("resource")
      .find(({ name }) => name.includes("api/v1/traces"));
    return performance.getEntriesByName("drawn")[0].startTime - request.responseStart;
  });
  context.diagnostic(`drawn ${elapsed.toFixed(0)} ms after the response's first byte`);
  assert.equal(await ui.page.locator("#coverage *").count(), 2);
  await ui.page.click("#coverage summary");
  await ui.waitForText("#coverage pre", "host-1999");
});

test("the first answer appears at once, and a node that returns is filled in without moving the rows", async (context) => {
  ui.cluster.killAgent("payment", "SIGSTOP");
  context.after(() => ui.cluster.killAgent("payment", "SIGCONT"));
  await ui.openQuery("{failed}");
  await ui.waitForText("#coverage .pending", "payment pending (0% searched");
  await ui.waitForText("#summary", "40 traces in the covered logs");
  const selected = ui.page.locator('#results [aria-selected="true"]');
  await ui.page.click(`#results .trace[title="${getTraceId(40)}"]`);
  const position = await selected.boundingBox();
  ui.cluster.killAgent("payment", "SIGCONT");
  await ui.waitForText("#coverage", "COMPLETE 3/3");
  await ui.waitForText("#summary", /^80 traces ·/);
  await ui.waitForText("#timeline header", getTraceId(40));
  assert.deepEqual(await selected.boundingBox(), position);
});

test("a query that waits for a node can be cancelled", async (context) => {
  await ui.openQuery("failed");
  await ui.waitForText("#summary", "80 lines");
  ui.cluster.killAgent("payment", "SIGSTOP");
  context.after(() => ui.cluster.killAgent("payment", "SIGCONT"));
  await ui.page.click(".submit");
  await ui.page.click(':text("Cancel")');
  await ui.waitForText("#progress", "Cancelled");
});

test("a missing node is named in a banner, the count, the histogram and the fleet screen", async () => {
  ui.cluster.killAgent("payment");
  await ui.openQuery("{failed}");
  await ui.waitForText("#coverage .incomplete", "PARTIAL 2/3 nodes · payment missing");
  await ui.waitForText("#summary", "40 traces in the covered logs");
  await ui.page.locator(".bucket.partial").first().waitFor();
  await ui.page.click(':text("Fleet")');
  await ui.waitForText("#fleet header", "1 with problems");
  const rows = await ui.page.locator("#fleet .list .row").allTextContents();
  assert.match(rows[0], /^paymentunreachable/);
  assert.match(rows[1], /^checkoutokcheckout.*2026-03-01 10:00:00 to 2026-03-01 10:39:00/);
});

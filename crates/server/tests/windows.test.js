// The page's further queries keep the meaning of its first one.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createEvent, getTraceId, repeat, setUpUi, WINDOW } from "./browser.js";

const START = Date.now() - 600_000;
const createRecentEvent = (seconds, msg, index) => ({
  time: new Date(START + 1000 * seconds).toISOString(),
  msg,
  trace_id: getTraceId(index),
});

const ui = setUpUi({
  web: repeat(10, (index) => createRecentEvent(index, "started", index)),
  ahead: repeat(4, (index) => createRecentEvent(7200 + index, "completed", index)),
  jobs: [
    ...repeat(2, (index) => createEvent(600, "info", "enqueued", { trace_id: getTraceId(100 + index) })),
    ...repeat(2, (index) =>
      createEvent(1200 + 120 * index, "error", "failed", { trace_id: getTraceId(100 + index) }),
    ),
  ],
});

/** The count and the position of each bar that has any. */
async function listBars() {
  await ui.page.locator(".bucket").first().waitFor();
  const bars = await ui.page.locator(".bucket").evaluateAll((buckets) =>
    buckets.map((bucket) => ({
      ...bucket.getBoundingClientRect().toJSON(),
      count: Number(/: (\d+)/.exec(bucket.title)[1]),
    })),
  );
  return bars.filter(({ count }) => count > 0);
}

test("Export and the bars keep the events that are dated ahead", async () => {
  await ui.openQuery("{started} and not {completed}", { since: "", until: "" });
  await ui.waitForText("#summary", /^6 traces/);
  const barTotal = (await listBars()).reduce((sum, { count }) => sum + count, 0);
  assert.deepEqual([barTotal, (await ui.exportResult()).records.at(-1).returned], [6, 6]);
});

test("oldest first, the bars have the lines that are dated ahead, and the page says that its window is open", async () => {
  await ui.openQuery("started or completed", { since: "", until: "", reverse: "true", limit: "5" });
  await ui.waitForText("#summary", /^14 lines.*the window has no end/);
  await ui.waitForText("#histogram .axis", new Date(START + 7_203_000).toISOString().slice(11, 19));
  assert.equal(
    (await listBars()).reduce((sum, { count }) => sum + count, 0),
    14,
  );
});

test("an unrelated line that is dated ahead does not remove the end of a pattern", async () => {
  await ui.openQuery("{started or deferred}", { since: "", until: "" });
  await ui.waitForText("#actions", "Export");
  ui.cluster.appendEvents("web", [
    { time: new Date().toISOString(), msg: "deferred", trace_id: getTraceId(50) },
  ]);
  assert.match(await ui.page.getAttribute("#permalink", "href"), /until=\d/);
  assert.equal((await ui.exportResult()).records.at(-1).returned, 10);
});

test("a drag keeps the traces whose first step precedes its range", async () => {
  await ui.openQuery("{enqueued} then {failed}");
  const [first, last] = await listBars();
  await ui.page.mouse.move(first.x + 2, first.y + 20);
  await ui.page.mouse.down();
  await ui.page.mouse.move(last.x + 2, first.y + 20);
  await ui.page.mouse.up();
  await ui.page.waitForURL((url) => url.searchParams.get("since") !== WINDOW.since);
  await ui.waitForText("#coverage", "10:20:00");
  assert.match(await ui.page.textContent("#summary"), /^2 traces/);
});

test("context is in file order across a rotation within one second", async () => {
  for (const stream of "abcdef") {
    for (let index = 0; index < 60; index++) {
      const line = `2026-03-01T10:30:00Z INFO stream${stream} number${index}\n`;
      ui.cluster.appendBytes("web", line, `${stream}.log${index < 30 ? ".1" : ""}`);
    }
    await ui.openQuery(`stream${stream} number30`);
    await ui.page.click("#results .row");
    await ui.page.click('#inspector :text("Context")');
    await ui.page.locator("#inspector pre.matched").waitFor();
    const numbers = (await ui.page.innerText("#inspector")).match(/(?<=number)\d+/g).map(Number);
    assert.deepEqual(
      numbers,
      repeat(41, (index) => index + 10),
    );
  }
});

test("with since `all`, the bars have the lines that the status does not know yet", async (context) => {
  await ui.page.route(/api\/v1\/status/, async (route) => {
    const response = await route.fetch();
    const oldest = `"oldest_time":"${new Date(START).toISOString()}"`;
    await route.fulfill({
      response,
      body: (await response.text()).replace(/"oldest_time":"[^"]*"/g, oldest),
    });
  });
  context.after(() => ui.page.unrouteAll({ behavior: "ignoreErrors" }));
  await ui.openQuery("enqueued or started", { since: "all", until: "" });
  assert.equal(
    (await listBars()).reduce((sum, { count }) => sum + count, 0),
    12,
  );
});

test("Follow states its limit if a node was not counted", async () => {
  ui.cluster.killAgent("jobs");
  await ui.openQuery("started", { since: "", until: "", follow: "true" });
  await ui.waitForText("#summary", "newest 100");
});

// All queries of one search have the same end, so they agree while the logs grow.

import assert from "node:assert/strict";
import { test } from "node:test";
import { getTraceId, repeat, setUpUi } from "./browser.js";

const NODES = ["web", "jobs"];
const createEvent = (time, index) => ({
  time: new Date(time).toISOString(),
  msg: "failed",
  trace_id: getTraceId(index),
});
const listOldEvents = (first) =>
  repeat(75, (index) => createEvent(Date.now() - 60_000 + index, first + index));

const ui = setUpUi({ web: listOldEvents(0), jobs: listOldEvents(75) }, { since: "10m", until: "" });

let eventCount = 150;

for (const query of ["failed", "{failed}"]) {
  test(`the count, the bars, More and Export of ${query} agree on growing logs`, async (context) => {
    // Each event is on disk before its time, so every query of one window has the same events.
    const writer = setInterval(() => {
      for (const node of NODES) ui.cluster.appendEvents(node, [createEvent(Date.now() + 1000, eventCount++)]);
    }, 200);
    context.after(() => clearInterval(writer));
    const getCount = async () =>
      Number.parseInt((await ui.page.textContent("#summary strong")).replace(",", ""), 10);
    await ui.openQuery(query, { limit: "10" });
    await ui.page.locator('#actions :text("More")').waitFor();
    const count = await getCount();
    await ui.page.locator(".bucket").first().waitFor();
    const titles = await ui.page
      .locator(".bucket")
      .evaluateAll((buckets) => buckets.map(({ title }) => title));
    const barTotal = titles.reduce((sum, title) => sum + Number(/: (\d+)/.exec(title)[1]), 0);
    const writtenCount = eventCount;
    while (eventCount < writtenCount + 20) await ui.page.waitForTimeout(100);
    const exportedCount = (await ui.exportResult()).records.at(-1).returned;
    await ui.page.click('#actions :text("More")');
    await ui.waitForText("#summary", "newest 110");
    assert.deepEqual([barTotal, exportedCount, await getCount()], [count, count, count]);
  });
}

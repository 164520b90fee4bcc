// Export and More are queries of their own, and show their own status.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createEvent, repeat, setUpUi } from "./browser.js";

const ui = setUpUi({
  checkout: repeat(150, (index) => createEvent(1800 + index, "error", "failed")),
  gateway: [createEvent(1800, "info", "started")],
  payment: repeat(300, (index) => createEvent(index, "error", "failed")),
});

/** Passes the body of each export through `changeBody`. */
async function changeExports(context, changeBody) {
  await ui.page.route(/limit=all/, async (route) => {
    const response = await route.fetch();
    await route.fulfill({ response, body: changeBody(await response.text()) });
  });
  context.after(() => ui.page.unrouteAll({ behavior: "ignoreErrors" }));
}

test("a complete export has the CLI's lines, and says so", async () => {
  await ui.openQuery("failed");
  const { records } = await ui.exportResult();
  assert.deepEqual(
    records.slice(0, -1),
    ui.runCli("search", "failed", { since: "all", limit: "all" }).slice(0, -1),
  );
  await ui.waitForText("#export", "Exported 450 lines to insitu.ndjson: COMPLETE 3/3");
});

test("a truncated export says so on the page and in its name", async (context) => {
  await changeExports(context, (body) =>
    body.replace('"status":"complete"', '"status":"truncated","reason":"cancelled"'),
  );
  await ui.openQuery("failed");
  assert.equal((await ui.exportResult()).name, "insitu-truncated.ndjson");
  await ui.waitForText("#export .incomplete", /TRUNCATED.*cancelled/);
});

for (const [name, changeBody, message] of [
  ["is cut", (body) => body.slice(0, 5000), "ended before its summary"],
  ["fails", () => '{"type":"error","error":"no agent answers"}\n', "no agent answers"],
  ["is refused", () => '{"type":"summary","status":"refused","reason":"too busy"}\n', "too busy"],
]) {
  test(`an export that ${name} saves nothing, and says why`, async (context) => {
    await changeExports(context, changeBody);
    await ui.openQuery("failed");
    await ui.page.click('#actions :text("Export")');
    await ui.waitForText("#export .incomplete", new RegExp(`saved nothing.*${message}`));
  });
}

test("a refused query is no empty result, and no healthy fleet", async (context) => {
  await ui.page.route(/api\/v1\/(search|status)/, async (route) => {
    const response = await route.fetch();
    const summary = JSON.parse((await response.text()).trim().split("\n").at(-1));
    const refusal = {
      ...summary,
      status: "refused",
      reason: "too busy",
      returned: 0,
      count: { total: 0, exact: false },
    };
    await route.fulfill({ response, body: `${JSON.stringify(refusal)}\n` });
  });
  context.after(() => ui.page.unrouteAll({ behavior: "ignoreErrors" }));
  await ui.openQuery("failed");
  await ui.waitForText("#coverage .incomplete", /^REFUSED.*too busy/);
  await ui.page.click(':text("Fleet")');
  await ui.waitForText("#error", "too busy");
});

test("after a node has died, Export and More name it, and the bars follow", async () => {
  await ui.openQuery("failed");
  await ui.waitForText("#patterns .row", "450");
  ui.cluster.killAgent("payment");
  const { name, records } = await ui.exportResult();
  assert.deepEqual([name, records.length], ["insitu-partial.ndjson", 151]);
  await ui.waitForText("#export .incomplete", /150 lines.*PARTIAL 2\/3 nodes · payment missing/);
  await ui.page.click('#actions :text("More")');
  await ui.waitForText("#summary", "150 lines in the covered logs");
  await ui.waitForText("#histogram .notice", "not covered: payment");
  const titles = await ui.page.locator(".bucket").evaluateAll((buckets) => buckets.map(({ title }) => title));
  assert.equal(
    titles.reduce((sum, title) => sum + Number(/: (\d+)/.exec(title)[1]), 0),
    150,
  );
});

test("a window is not called empty while the node that has its events is missing", async () => {
  await ui.openQuery("failed", { until: "2026-03-01T10:10:00Z" });
  await ui.waitForText("#coverage .incomplete", "payment missing");
  await ui.page.waitForLoadState("networkidle");
  assert.equal(await ui.page.textContent("#link-note"), "");
});

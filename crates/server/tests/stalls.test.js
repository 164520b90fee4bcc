// The page waits for a paused node, and keeps nothing that it derived from the partial answer.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { createEvent, repeat, setUpUi } from "./browser.js";

const DAY = 86_400;
const ALL = { since: "all", until: "" };

// The coordinator's own default applies to a request that names no timeout, as it does for users.
const ui = setUpUi(
  {
    recent: repeat(150, (index) => createEvent(3 * DAY + index, "error", "failed")),
    other: [createEvent(3 * DAY, "info", "started")],
    old: repeat(300, (index) => createEvent(index, "error", "failed")),
  },
  ALL,
  { INSITU_STALL_TIMEOUT: undefined },
);

function pauseAgent(context, node) {
  ui.cluster.killAgent(node, "SIGSTOP");
  context.after(() => ui.cluster.killAgent(node, "SIGCONT"));
}

test("a node that is paused for 20 s completes the result, the charts, More and Export", async (context) => {
  pauseAgent(context, "old");
  await ui.openQuery("failed", { by: "node" });
  const pause = setTimeout(20_000);
  await ui.waitForText("#summary", "150 lines in the covered logs");
  await ui.waitForText("#histogram .notice", "not covered: old");
  assert.ok(await ui.isOnScreen("#histogram .notice"));
  await ui.waitForText("#patterns .notice", "not covered: old");
  await pause;
  assert.match(await ui.page.textContent("#coverage"), /^SO FAR/);
  ui.cluster.killAgent("old", "SIGCONT");
  await ui.waitForText("#coverage", /^COMPLETE 3\/3/);
  await ui.waitForText("#groups .row", /old\s*300/);
  await ui.waitForText(".axis", "2026-03-01 10:00:00");
  const listIds = (records) => records.map(({ id }) => id);
  const expected = ui.runCli("search", "failed", { ...ALL, limit: "all" });
  assert.deepEqual(listIds((await ui.exportResult()).records), listIds(expected));
  await ui.page.click('#actions :text("More")');
  await ui.waitForText("#summary", /^450 lines .*newest 200/);
});

test("an export that is cancelled on the fleet screen is truncated", async (context) => {
  await ui.openQuery("failed");
  await ui.waitForText("#patterns .row[href]", "450");
  pauseAgent(context, "old");
  // The export waits for the paused node until it is cancelled.
  const exported = ui.exportResult(90_000);
  const fleet = await ui.browser.newPage();
  context.after(() => fleet.close());
  const running = fleet.locator(".running", { hasText: "failed" });
  do {
    await fleet.goto("about:blank");
    await fleet.goto(`${ui.cluster.url.origin}/?view=fleet${ui.cluster.url.hash}`);
    await fleet.locator("#fleet header").waitFor();
  } while ((await running.count()) === 0 && (await ui.page.textContent("#export")) === "Exporting");
  await running.getByText("Cancel").click();
  assert.equal((await exported).name, "insitu-truncated.ndjson");
  await ui.waitForText("#export .incomplete", "TRUNCATED");
});

test("`all` stays all after a final result that lacks a node", async (context) => {
  pauseAgent(context, "old");
  await ui.openQuery("failed");
  await ui.page.locator("#coverage .incomplete").waitFor({ timeout: 90_000 });
  await ui.page.locator(".bucket.partial").first().waitFor();
  assert.equal(
    new URL(await ui.page.locator("#permalink").evaluate(({ href }) => href)).searchParams.get("since"),
    "all",
  );
  ui.cluster.killAgent("old", "SIGCONT");
  assert.equal((await ui.exportResult()).records.at(-1).returned, 450);
  await ui.page.click('#actions :text("More")');
  await ui.waitForText("#summary", /^450 lines ·/);
  await ui.waitForText(".axis", "2026-03-01 10:00:00");
  assert.equal(await ui.page.locator(".bucket.partial").count(), 0);
});

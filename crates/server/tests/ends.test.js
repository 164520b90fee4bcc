// The end that the page gives a window, if clocks differ. The second suite needs libfaketime.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { getTraceId, repeat, setUpUi } from "./browser.js";

const createEvent = (seconds, msg) => ({
  time: new Date(Date.now() + 1000 * seconds).toISOString(),
  level: "error",
  msg,
});
const createLogs = () => ({
  recent: [createEvent(-9000, "started"), ...repeat(10, (index) => createEvent(index - 20, "failed"))],
  ahead: [
    createEvent(-9000, "started"),
    ...repeat(10, (index) => createEvent(3 * 86_400 + index, "misdated")),
  ],
  fast: [createEvent(-9000, "started")],
});

async function readSummary(ui, query, parameters) {
  await ui.openQuery(query, parameters);
  await ui.waitForText("#coverage", "COMPLETE");
  await ui.page.locator("#histogram[aria-busy=false]").waitFor();
  return ui.page.locator("#summary").textContent();
}

describe("a server with the agents' clock", () => {
  const ui = setUpUi(createLogs(), {});

  test("the newest lines are listed", async () => {
    assert.match(await readSummary(ui, "failed"), /^10 lines/);
  });

  test("a later end finds lines that are dated days ahead", async () => {
    assert.match(await readSummary(ui, "misdated", { until: createEvent(4 * 86_400).time }), /^10 lines/);
  });

  test("Whole retention has lines that are dated days ahead", async () => {
    assert.equal(ui.runCli("search", "misdated", { since: "all" }).at(-1).count.total, 10);
    assert.match(await readSummary(ui, "misdated", { since: "all" }), /^10 lines|ahead/);
  });

  test("the page has the notice of lines that are dated days ahead", async () => {
    assert.match(ui.runCli("search", "misdated").at(-1).notices.join(), /ahead/);
    assert.match(await readSummary(ui, "misdated"), /ahead/);
  });

  for (const [title, lead] of [
    ["an export has the count of the page", 0],
    ["after a line that is 50 s ahead, the page says that an export may have more", 50],
  ]) {
    test(title, async () => {
      const word = `lead${lead}x`;
      ui.cluster.appendEvents("fast", [createEvent(lead, word)]);
      const summary = await readSummary(ui, word);
      assert.match(summary, /^1 line/);
      ui.cluster.appendEvents(
        "recent",
        repeat(5, () => createEvent(0, word)),
      );
      const { records } = await ui.exportResult();
      assert.ok(records.at(-1).count.total === 1 || /ahead/.test(summary), `${records.length - 1} lines`);
    });
  }
});

describe("calls that are dated 50 minutes ahead", () => {
  const createCall = (service, spanId, fields) => [
    createEvent(-9000, "started"),
    ...repeat(10, (index) => ({
      ...createEvent(3000 + index, "called"),
      service,
      trace_id: getTraceId(index),
      span_id: spanId.repeat(16),
      ...fields,
    })),
  ];
  const ui = setUpUi(
    {
      gateway: createCall("gateway", "1"),
      payment: createCall("payment", "2", { parent_span_id: "1".repeat(16) }),
    },
    {},
  );

  test("an edge opens the traces that it has counted", async () => {
    await ui.openQuery("", { view: "graph" });
    await ui.waitForText("#coverage", "COMPLETE");
    await ui.page.click('#results a:text("gateway → payment")');
    await ui.waitForText("#summary", /^10 traces/);
    await ui.page.locator("#histogram[aria-busy=false]").waitFor();
  });
});

describe("a server whose clock is 15 s behind", () => {
  const library = execFileSync("faketime", ["-m", "now", "printenv", "LD_PRELOAD"], { encoding: "utf8" });
  const environment = { LD_PRELOAD: library.trim(), FAKETIME: "-15", FAKETIME_DONT_FAKE_MONOTONIC: "1" };
  const ui = setUpUi(createLogs(), {}, environment);

  test("the page lists the newest lines", { timeout: 180_000 }, async () => {
    const headers = { Authorization: `Bearer ${ui.cluster.url.hash.split("=")[1]}` };
    const fetchResult = async (query) =>
      (await fetch(`${ui.cluster.url.origin}/api/v1/search?query=${query}&limit=0`, { headers })).text();
    // An agent refuses the queries that were signed, by the client's clock, before its first start.
    while (!/"status":"complete"/.test(await fetchResult("failed"))) await setTimeout(500);
    ui.cluster.appendEvents(
      "recent",
      repeat(10, () => createEvent(0, "newest")),
    );
    assert.match(await fetchResult("newest"), /"total":10/);
    assert.match(await readSummary(ui, "newest"), /^10 lines/);
  });
});

// One incident from its alert to its cause: the builder, the graph, shares, the onset, groups, links and saved results.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { createEvent, getTraceId, repeat, setUpUi, WINDOW } from "./browser.js";
import { runCommand } from "./cluster.js";

const HTML = "<img src=x>";
const ONSET_INDEX = 240;
const [ROOT_SPAN, CHILD_SPAN] = ["a".repeat(16), "b".repeat(16)];

/** One request every 10 s. From 10:40, every second one takes over 3 s and fails in payment. */
const isFailed = (index) => index >= ONSET_INDEX && index % 2 === 1;
const createSpan = (index, start, end, fields, endFields) => [
  createEvent(10 * index + start, "info", "started", { trace_id: getTraceId(index), ...fields }),
  createEvent(
    10 * index + end + (isFailed(index) ? 3 + index / 1000 : 0),
    isFailed(index) ? "error" : "info",
    "ended",
    {
      trace_id: getTraceId(index),
      ...fields,
      ...endFields,
    },
  ),
];

const ui = setUpUi({
  checkout: repeat(360, (index) =>
    createSpan(
      index,
      0,
      0.4,
      { span_id: ROOT_SPAN },
      { took_ms: isFailed(index) ? 90 : 20, route: `/r${index % 3}` },
    ),
  ),
  payment: [
    createEvent(0, "warn", "certificate expires soon"),
    ...repeat(360, (index) =>
      [
        createSpan(index, 0.1, 0.3, { span_id: CHILD_SPAN, parent_span_id: ROOT_SPAN }),
        index >= ONSET_INDEX ? createEvent(10 * index + 5, "warn", "pool exhausted") : [],
        index >= 60 ? createEvent(10 * index + 6, "info", "cache refreshed") : [],
      ].flat(),
    ),
  ],
  audit: [
    createEvent(0.2, "info", "recorded", {
      service: HTML,
      trace_id: getTraceId(0),
      span_id: "c".repeat(16),
      parent_span_id: CHILD_SPAN,
    }),
    createEvent(3000, "error", "report unavailable"),
  ],
});

const waitForCount = (text) => ui.waitForText("#summary", new RegExp(`^${text}`));

async function downloadTable(selector) {
  const [download] = await Promise.all([ui.page.waitForEvent("download"), ui.page.click(selector)]);
  return [
    download.suggestedFilename(),
    readFileSync(await download.path(), "utf8")
      .trim()
      .split(/\r?\n/),
  ];
}

/** Opens the start screen of a further server in a new tab. */
async function openServer(context, ...flags) {
  const page = await ui.browser.newPage();
  context.after(() => page.close());
  await page.goto((await ui.cluster.startServer(...flags)).href);
  return page;
}

test("the builder, completion and a hint each lead to a pattern", async () => {
  await ui.openQuery("service:checkout");
  await ui.page.click("#builder-toggle");
  await ui.page.click(':text("Add a step")');
  await ui.page.getByLabel("Step 2: relation").selectOption(">");
  await ui.page.getByLabel("Step 2: filter").fill("service:payment");
  await ui.page.getByLabel("Step 2: in a span longer than").fill("1s");
  await ui.page.keyboard.press("Enter");
  await waitForCount("60 traces");
  assert.equal(ui.getParameter("query"), "{service:checkout} > {service:payment} span_duration>1s");

  await ui.page.fill("#query", "{started} t");
  await ui.waitForText("#completions", /^then.*times/);
  await ui.page.click('#completions :text-is("times")');
  assert.equal(await ui.page.inputValue("#query"), "{started} times ");

  await ui.openQuery("started then level:error after 2s");
  await ui.page.click("#hint a");
  await waitForCount("60 traces");
});

test("the graph's edges open their traces, and a service's name stays text", async () => {
  await ui.openQuery("", { view: "graph" });
  await ui.waitForText("#coverage", "COMPLETE 3/3");
  await ui.waitForText("#results tr", /checkout → payment\s*360\s*60 \(17%\)/);
  await ui.page.locator("svg .service", { hasText: HTML }).click();
  await ui.waitForText("#results header", `1 edge of ${HTML}`);
  assert.equal(await ui.page.locator("body img").count(), 0);
  await ui.page.click("svg .edge");
  await waitForCount("1 trace ");
  await ui.openQuery("took_ms>50");
  await ui.page.click("#graph-link");
  await ui.page.click("td .level-error");
  await ui.waitForText("#results .trace", "payment: ended");
  await waitForCount("60 traces");
});

test("lines and traces have shares and percentiles, beside those of the earlier period", async () => {
  const parameters = { since: "2026-03-01T10:40:00Z", share: "level:error", offset: "30m" };
  for (const [query, value, expected] of [
    ["service:checkout ended", "took_ms", /p99: (89|90)[.\d]*, earlier 20$/],
    ["{service:checkout ended}", "duration", /p99: 3\.\d\d s, earlier 400\.0 ms$/],
  ]) {
    await ui.openQuery(query, { ...parameters, value });
    await ui.page.locator("#metrics figcaption", { hasText: "earlier" }).first().waitFor();
    const getTitle = (index) =>
      ui.page.locator("figure").nth(index).locator(".bucket").nth(1).getAttribute("title");
    assert.match(await getTitle(0), /share: 50%, earlier 0%$/);
    assert.match(await getTitle(1), expected);
    await ui.openQuery(query, { ...parameters, by: "route" });
    await ui.waitForText("#groups .group", /r0\s*40.*share 50%earlier 40 · share 0%/);
    await ui.openQuery(query, { ...parameters, offset: "1h" });
    await ui.waitForText("#histogram .notice", "do not cover all of the earlier period");
  }
});

test("the whole retention marks the rise, and the cause precedes new routine and rare messages", async () => {
  await ui.openQuery("{level:error}", { since: "2026-03-01T10:55:00Z" });
  await ui.waitForText("#summary", "first in this window");
  await ui.page.click(':text("Whole retention")');
  await waitForCount("60 traces");
  assert.equal(ui.getParameter("since"), "all");
  // The start of the logs at 10:00 is no rise.
  const window = { since: "2026-03-01T09:00:00Z" };
  await ui.openQuery("{level:error}", window);
  await ui.waitForText(".rise-label", "rate rose from 0 at 2026-03-01 10:40:00");
  await ui.openQuery("started", window);
  await ui.waitForText("#patterns .row[href]", /^started/);
  assert.equal(await ui.page.locator(".rise-label").count(), 0);
  await ui.openQuery("not (started or ended or recorded)", window);
  await ui.page.locator("#patterns .row[href]").first().waitFor();
  assert.deepEqual(await ui.page.locator("#patterns .row").allTextContents(), [
    "newpool exhausted120",
    "rarereport unavailable1",
    "certificate expires soon1",
    "newcache refreshed300",
  ]);
});

test("a group is excluded, and one that no pattern selects opens exactly its traces", async () => {
  for (const query of ["service:checkout level:error", "{service:checkout level:error}"]) {
    await ui.openQuery(query, { by: "route" });
    await ui.page.getByLabel("Exclude /r1").click();
    await waitForCount("40 ");
  }
  await ui.openQuery("{(node:payment level:error) or (node:checkout route:/r0)}", { by: "node" });
  await ui.page.locator("#groups .row[href]", { hasText: /payment\s*40/ }).click();
  await waitForCount("40 traces");
});

test("the list and its CSV have the chosen order", async () => {
  await ui.openQuery("{ended}");
  await ui.page.selectOption("#order", "slowest");
  await ui.waitForText("#summary", "the slowest 100");
  await ui.waitForText("#timeline header", getTraceId(359));
  await ui.openQuery("level:error", { reverse: "true", by: "node" });
  await ui.waitForText("#coverage", "COMPLETE");
  await ui.waitForText("#groups .row[href]", "audit");
  assert.match(await ui.page.locator("#results .row").first().textContent(), /10:40:13.*payment/);
  const [name, rows] = await downloadTable('#actions :text("CSV")');
  assert.deepEqual([name, rows.length], ["insitu.csv", 122]);
  assert.match(rows[1], /^2026-03-01T10:40:13/);
  assert.match((await downloadTable('#groups :text("CSV")'))[1][3], /^audit,1,/);
});

test("a link keeps the event and its context, beside a readable message whose text can be selected", async () => {
  for (const [query, row] of [
    ["{level:error}", "#timeline .first-error"],
    ["level:error", "#results .row"],
  ]) {
    await ui.openQuery(query);
    await ui.page.click(row);
    await ui.page.click('#inspector :text("Context")');
    const text = await ui.page.textContent("#inspector pre.matched");
    await ui.page.reload();
    assert.equal(await ui.page.textContent("#inspector pre.matched"), text);
  }
  const { x, y, width } = await ui.page.locator("#results .text").nth(2).boundingBox();
  assert.ok(width > 400);
  await ui.page.mouse.move(x + 1, y + 6);
  await ui.page.mouse.down();
  await ui.page.mouse.move(x + 150, y + 6, { steps: 3 });
  await ui.page.mouse.up();
  assert.match(await ui.page.evaluate(() => getSelection().toString()), /^ended/);
});

test("a saved query opens with its options, and shows its alert", async (context) => {
  const rules = `[[query]]
    name = "slow"
    search = "ended took_ms>50"
    since = "all"
    nodes = "node:checkout"
    extract = ['(?<word>end)', '(?<letter>d)']
    by = ["word", "letter"]
    alert = { condition = "count > 1" }`;
  const page = await openServer(
    context,
    "--config",
    ui.cluster.config,
    "--rules",
    ui.cluster.writeFile("rules.toml", rules),
  );
  await page.locator("#saved", { hasText: "count > 1" }).waitFor();
  await page.click("#saved a");
  await page.locator("#groups .row", { hasText: /end d\s*60/ }).waitFor();
  assert.ok(await page.isVisible("[name=nodes]"));
  assert.match(await page.textContent("#coverage"), /^COMPLETE 1\/1/);
});

test("a saved result is named, and its window is the default", async (context) => {
  const flags = ["--since", WINDOW.since, "--until", WINDOW.until, "-n", "all", "-o", "ndjson"];
  const records = runCommand("search", "--config", ui.cluster.config, ...flags, "level:error");
  const page = await openServer(context, "--from", ui.cluster.writeFile("saved.ndjson", records));
  await page.locator("#source", { hasText: "2026-03-01 10:00:00" }).waitFor();
  await page.click("#examples a");
  await page.locator(".rise-label", { hasText: "10:40:00" }).waitFor();
  await page.click("#results .row");
  await page.click('#inspector :text("Context")');
  await page.locator("#inspector pre.matched").waitFor();
  assert.ok(await page.isHidden(':text("Follow")'));
});

test("charts and context name the node that they wait for, and wait for no excluded one", async (context) => {
  await ui.openQuery("unavailable");
  await ui.page.click("#results .row");
  ui.cluster.killAgent("audit", "SIGSTOP");
  context.after(() => ui.cluster.killAgent("audit", "SIGCONT"));
  await ui.page.click('#inspector :text("Context")');
  await ui.waitForText("#inspector", "Waiting for audit");
  await ui.openQuery("level:error", { share: "node:payment" });
  await ui.waitForText("#metrics .notice", "waiting for audit");
  await ui.openQuery("node:payment exhausted", { since: "all" });
  await ui.waitForText(".axis", "2026-03-01 10:00:00");
  await ui.page.click("#results .row");
  await ui.page.click('#inspector :text("Context")');
  await ui.page.locator("#inspector pre.matched").waitFor();
  await ui.page.locator("#histogram .notice").waitFor({ state: "detached" });
  assert.equal(await ui.page.locator("#inspector .notice").count(), 0);
});

test("the fleet screen refreshes, and the graph and a CSV file name a missing node", async () => {
  await ui.openQuery("", { view: "fleet" });
  await ui.waitForText("#fleet header", /0 with problems · as of \d{4}-/);
  ui.cluster.killAgent("audit");
  await ui.page.click(':text("Refresh")');
  await ui.waitForText("#fleet header", "1 with problems");
  await ui.openQuery("", { view: "graph" });
  await ui.waitForText("#coverage .incomplete", "audit missing");
  assert.equal((await downloadTable('#actions :text("CSV")'))[0], "insitu-partial.csv");
  await ui.waitForText("#export .incomplete", "not covered: audit");
});

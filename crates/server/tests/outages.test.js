// The page shows no old state as current while agents and the server fail and return.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { createEvent, getTraceId, repeat, setUpUi, WINDOW } from "./browser.js";

const [ROOT_SPAN, CHILD_SPAN] = ["a".repeat(16), "b".repeat(16)];
const FOLLOW = { since: "all", until: "", follow: "true" };
const SERVER_PATHS = /api\/v1\//;
const createCalls = (message, offset, fields) =>
  repeat(150, (index) =>
    createEvent(10 * index + offset, "info", message, { trace_id: getTraceId(index), ...fields }),
  );

const ui = setUpUi({
  web: [
    ...createCalls("received", 0, { span_id: ROOT_SPAN }),
    createEvent(0, "error", "rejected", { trace_id: getTraceId(0), span_id: ROOT_SPAN }),
  ],
  cache: createCalls("fetched", 1, { span_id: CHILD_SPAN, parent_span_id: ROOT_SPAN }),
  stock: repeat(150, (index) =>
    createEvent(10 * index + 2, "error", "rejected", { trace_id: getTraceId(index) }),
  ),
});

function pauseAgent(context, node) {
  ui.cluster.killAgent(node, "SIGSTOP");
  const resume = () => ui.cluster.killAgent(node, "SIGCONT");
  context.after(resume);
  return resume;
}

/** Handles the page's requests for `pattern` until the test ends, or the returned function is called. */
async function interceptRequests(context, pattern, handler) {
  await ui.page.route(pattern, handler);
  const restore = () => ui.page.unrouteAll({ behavior: "ignoreErrors" });
  context.after(restore);
  return restore;
}

async function waitUntil(isDone) {
  const deadline = Date.now() + 60_000;
  while (!(await isDone())) {
    assert.ok(Date.now() < deadline, `timed out: ${isDone}`);
    await setTimeout(100);
  }
}

const listActions = () => ui.page.locator("#actions button").allTextContents();

test("a waterfall that the page opened by itself does not outlast its place in the result", async (context) => {
  for (const [query, expectedCount] of [
    ["{rejected}", 150],
    ["{received} and not {rejected}", 0],
  ]) {
    const resume = pauseAgent(context, "stock");
    await ui.openQuery(query);
    await ui.waitForText("#timeline header", "may lack the events");
    resume();
    await ui.waitForText("#coverage", "COMPLETE");
    await ui.waitForText("#summary", new RegExp(`^${expectedCount} traces`));
    const text = await ui.page.textContent("#timeline");
    assert.ok(expectedCount > 0 ? text.includes(getTraceId(149)) : text === "", text);
  }
});

test("a selected waterfall that leaves the result is read again", async (context) => {
  const resume = pauseAgent(context, "stock");
  await ui.openQuery("{rejected}");
  await ui.page.click("#results .trace");
  resume();
  await ui.waitForText("#link-note", "read again by its ID");
  await ui.waitForText("#timeline header", new RegExp(`${getTraceId(0)}.*4 events on 3 nodes`));
  assert.doesNotMatch(await ui.page.textContent("#timeline header"), /may lack/);
});

test("a reload opens the newest trace unless the user has selected one", async () => {
  const appendTrace = (index) =>
    ui.cluster.appendEvents("web", [
      createEvent(2000 + index, "info", "queued", { trace_id: getTraceId(200 + index) }),
    ]);
  appendTrace(0);
  await ui.openQuery("{queued}");
  await ui.waitForText("#timeline header", getTraceId(200));
  appendTrace(1);
  await ui.page.reload();
  await ui.waitForText("#timeline header", getTraceId(201));
  await ui.page.click("#results .trace");
  appendTrace(2);
  await ui.page.reload();
  await ui.waitForText("#summary", /^3 traces/);
  await ui.waitForText("#timeline header", getTraceId(201));
});

test("a cancelled query is partial, waits for nothing, and can be exported", async (context) => {
  const resume = pauseAgent(context, "stock");
  await ui.openQuery("rejected");
  await ui.waitForText("#coverage", "SO FAR 2/3");
  await ui.waitForText("#histogram .notice", /waiting for .*stock/);
  await ui.page.click('#actions :text("Cancel")');
  await ui.waitForText("#coverage .incomplete", "PARTIAL 2/3 nodes · stock missing (cancelled");
  assert.doesNotMatch(await ui.page.textContent("#result"), /waiting|pending/);
  resume();
  assert.equal((await ui.exportResult()).records.at(-1).returned, 151);
});

test("a failed request keeps the buttons, and its message ends with the next answer", async (context) => {
  await ui.openQuery("rejected");
  await ui.waitForText("#actions", "More");
  const actions = await listActions();
  const restore = await interceptRequests(context, SERVER_PATHS, (route) => route.abort("connectionrefused"));
  // The answer to a chart's earlier request may end the message at once.
  await waitUntil(async () => {
    await ui.page.click('#actions :text("More")');
    await ui.waitForText("#actions", "More");
    return ui.page.isVisible('#error:has-text("The server does not answer")');
  });
  assert.deepEqual(await listActions(), actions);
  await restore();
  await ui.page.click("#results .row");
  await ui.page.locator("#error").waitFor({ state: "hidden" });
});

test("an export outlasts a new search", async (context) => {
  await ui.openQuery("rejected");
  let heldRoute;
  await interceptRequests(context, /limit=all/, (route) => {
    heldRoute = route;
  });
  const exported = ui.exportResult();
  await ui.waitForText("#export", "Exporting");
  await ui.page.fill("#query", "fetched");
  await ui.page.press("#query", "Enter");
  await ui.waitForText("#summary", /^150 lines/);
  await heldRoute.continue();
  assert.equal((await exported).records.at(-1).returned, 151);
  await ui.waitForText("#export", "Exported 151 lines");
});

test("a follower opens its linked line, and offers no other order", async () => {
  await ui.openQuery("rejected", FOLLOW);
  await ui.page.click("#results .row");
  await ui.page.click('#inspector :text("Context")');
  const text = await ui.page.textContent("#inspector pre.matched");
  await ui.page.reload();
  assert.equal(await ui.page.textContent("#inspector pre.matched"), text);
  assert.ok(await ui.page.isDisabled("#order"));
});

test("a follower says that the server hangs, until it answers again", async (context) => {
  await ui.openQuery("rejected", FOLLOW);
  await ui.waitForText("#results .row", "rejected");
  ui.cluster.signalServer("SIGSTOP");
  context.after(() => ui.cluster.signalServer("SIGCONT"));
  await ui.waitForText("#connection", "The server does not answer");
  ui.cluster.signalServer("SIGCONT");
  await ui.page.locator("#connection").waitFor({ state: "hidden" });
});

test("a missing node marks the graph's figures and a link to its event, and its return is noticed", async (context) => {
  await ui.openQuery("{rejected}");
  await ui.page.locator("#timeline .event", { hasText: "rejected" }).click();
  await ui.page.waitForURL(/line=stock/);
  const eventUrl = new URL(ui.page.url());
  eventUrl.searchParams.set("query", "{received}");
  ui.cluster.killAgent("stock");
  await ui.page.goto(eventUrl.href);
  await ui.waitForText("#link-note", "The linked event cannot be opened");
  await ui.openQuery("", { view: "graph" });
  await ui.waitForText("#results tr", /web → cache\s*150\?\s*0\?/);

  const fleet = await ui.browser.newPage();
  context.after(() => fleet.close());
  await fleet.goto(`${ui.cluster.url.origin}/?view=fleet${ui.cluster.url.hash}`);
  await fleet.locator("#fleet .row", { hasText: "unreachable" }).click();
  await fleet.locator("#fleet > pre", { hasText: "unreachable" }).waitFor();

  // The node returns after the final count, and before the bars.
  let releaseRequests;
  const released = new Promise((resolve) => {
    releaseRequests = resolve;
  });
  await interceptRequests(context, /api\/v1\/stats/, (route) => released.then(() => route.continue()));
  await ui.openQuery("rejected");
  await ui.waitForText("#coverage .incomplete", "PARTIAL 2/3");
  await ui.cluster.startAgent("stock");
  for (const coordinator of ["web", "cache"]) {
    // The command fails while its result is partial.
    await waitUntil(() =>
      Promise.resolve()
        .then(() => ui.runCli("search", "rejected", { ...WINDOW, coordinator }))
        .catch(() => false),
    );
  }
  await fleet.click(':text("Refresh")');
  await fleet.locator("#fleet .row", { hasText: /^stockok/ }).waitFor();
  assert.equal(await fleet.textContent("#fleet > pre"), "");
  releaseRequests();
  await ui.waitForText("#coverage", "COMPLETE 3/3");
  await ui.waitForText("#summary", /^151 lines/);
});

/** A tab whose timers the test advances. */
async function openTab(context, url) {
  const page = await ui.browser.newPage();
  context.after(() => page.close());
  await page.clock.install();
  const advanceUntil = (selector, hasText) =>
    waitUntil(async () => {
      await page.clock.fastForward(10_000);
      return page.locator(selector, { hasText }).count();
    });
  return { page, advanceUntil, open: (search) => page.goto(`${url.origin}/${search}${url.hash}`) };
}

test("the fleet screen repeats a first load that failed", async (context) => {
  const { page, advanceUntil, open } = await openTab(context, ui.cluster.url);
  await page.route(/api\/v1\/status/, (route) => route.abort("connectionrefused"));
  await open("?view=fleet");
  await page.locator("#fleet header", { hasText: /Refresh.*failed/ }).waitFor();
  await page.unrouteAll();
  await advanceUntil("#fleet header", "3 nodes");
  assert.doesNotMatch(await page.textContent("#fleet"), /-0\.0 ms/);
});

test("the start screen follows an alert, and drops its state if the server is gone", async (context) => {
  const rules = `[[query]]
    name = "overheated"
    search = "overheated"
    since = "all"
    alert = { condition = "count > 0", every = "1s" }`;
  const flags = ["--config", ui.cluster.config, "--rules", ui.cluster.writeFile("rules.toml", rules)];
  const { page, advanceUntil, open } = await openTab(context, await ui.cluster.startServer(...flags));
  await open("");
  await advanceUntil("#saved", "OK: count > 0");
  ui.cluster.appendEvents("web", [createEvent(3000, "warn", "overheated")]);
  await advanceUntil("#saved", "FIRING");
  await page.route(SERVER_PATHS, (route) => route.abort("connectionrefused"));
  await advanceUntil("#saved", "states are unknown");
  assert.doesNotMatch(await page.textContent("#saved"), /FIRING/);
});

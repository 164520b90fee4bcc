// The web UI in headless Chromium, against a real cluster.

import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { launchBrowser, startCluster } from "./cluster.js";

const FLAGSHIP = "({service:payment retrying} times 2 within 2s) then {service:checkout level:error}";
const WINDOW = { since: "2026-03-01T10:00:00Z", until: "2026-03-01T11:00:00Z" };
const HTML = `<img src=x onerror="document.title='injected'"><script>document.title='injected'</script>`;
const LARGE_TRACE_ID = "f".repeat(32);

const getTraceId = (minute) => `${minute + 10}`.repeat(16);
const repeat = (count, create) => Array.from({ length: count }, (_, index) => create(index)).flat();
const createEvent = (seconds, level, msg, fields) => {
  const time = new Date(Date.parse(WINDOW.since) + seconds * 1000).toISOString();
  return { time, level, msg, ...fields };
};

let cluster;
let browser;
let page;
const pageErrors = [];

before(async () => {
  const retry = (minute, second) =>
    createEvent(60 * minute + second, "warn", "retrying charge", {
      trace_id: getTraceId(minute),
      bank: minute % 3 ? "north" : "south",
    });
  const createWork = (index) => ({ trace_id: LARGE_TRACE_ID, span_id: `${1e15 + (index >> 2)}` });
  cluster = await startCluster({
    payment: repeat(30, (minute) => [retry(minute, 1), retry(minute, 2)]),
    checkout: repeat(30, (minute) =>
      createEvent(60 * minute + 4, "error", `checkout failed ${HTML}`, { trace_id: getTraceId(minute) }),
    ),
    worker: repeat(10_000, (index) =>
      createEvent(index / 100, "info", `item ${index} done`, createWork(index)),
    ),
  });
  browser = await launchBrowser();
  page = await browser.newPage();
  page.on("pageerror", (error) => pageErrors.push(error));
  page.on("request", (request) => assert.equal(new URL(request.url()).origin, cluster.url.origin));
  await page.goto(cluster.url.href);
});

after(async () => {
  await browser?.close();
  await cluster?.stop();
  assert.deepEqual(pageErrors, []);
});

function openQuery(query, parameters = {}) {
  return page.goto(`${cluster.url.origin}/?${new URLSearchParams({ query, ...WINDOW, ...parameters })}`);
}

function waitForText(selector, hasText) {
  return page.locator(selector, { hasText }).first().waitFor();
}

test("the token leaves the URL, and a browser without it is told what to do", async () => {
  assert.equal(page.url(), `${cluster.url.origin}/`);
  const unauthorizedPage = await browser.newPage();
  await unauthorizedPage.goto(`${cluster.url.origin}/?query=failed`);
  await unauthorizedPage.locator("#error", { hasText: "missing or wrong token" }).waitFor();
});

test("a typed pattern shows its count, groups and a waterfall with the matched events", async () => {
  for (const [name, value] of Object.entries({ query: FLAGSHIP, by: "bank", ...WINDOW })) {
    await page.fill(`[name=${name}]`, value);
  }
  await page.click(".submit");
  await waitForText("#summary", "30 traces");
  await waitForText("#coverage", "COMPLETE 3/3 nodes");
  await waitForText("#groups .row", /north\s*20/);
  assert.equal(await page.locator("#timeline .matched").count(), 3);
  await page.click(`#results .row:has-text("${getTraceId(20)}")`);
  await page.goto(await page.locator("#permalink").evaluate((link) => link.href));
  await waitForText("#timeline header", getTraceId(20));
});

test("dragging over the histogram narrows the window, and going back restores it", async () => {
  await openQuery(FLAGSHIP);
  await page.locator(".bucket").nth(0).dragTo(page.locator(".bucket").nth(19));
  await waitForText("#summary", "10 traces");
  assert.equal(await page.inputValue("[name=until]"), "2026-03-01T10:10:00.000Z");
  await page.goBack();
  await waitForText("#summary", "30 traces");
});

test("a syntax error shows its position", async () => {
  await openQuery("{level:error} then");
  await waitForText("#error", "^");
});

test("HTML in a log line stays text in the list, the raw view and the context", async () => {
  await openQuery("level:error");
  await page.locator("#results .row", { hasText: HTML }).nth(25).click();
  await waitForText("#inspector pre", "<script>");
  await page.click("#inspector button");
  await page.locator("#inspector pre.matched").waitFor();
  assert.equal(await page.locator("#inspector pre").count(), 25);
  assert.equal(await page.locator("body img, body script").count(), 0);
  assert.equal(await page.title(), "level:error · insitu");
});

test("a trace of 10,000 events renders only its visible rows", async () => {
  await openQuery(LARGE_TRACE_ID);
  await waitForText("#timeline header", "10,000 events");
  await page.locator("#timeline .list").evaluate((list) => list.scrollTo(0, list.scrollHeight));
  await waitForText("#timeline .row", "item 9999 done");
  assert.ok((await page.locator("#timeline .row").count()) < 200);
});

test("the coverage of 2,000 nodes takes one line until it is opened", async (context) => {
  const growSummary = async (route) => {
    const response = await route.fetch();
    const records = (await response.text()).trim().split("\n");
    const summary = JSON.parse(records.pop());
    const gap = { from: WINDOW.since, to: WINDOW.until, reason: "stalled" };
    summary.status = "partial";
    summary.coverage.nodes = repeat(2000, (index) => ({
      ...(index % 10 ? summary.coverage.nodes[0] : { status: "missing", ranges: [], gaps: [gap] }),
      node: `host-${index}`,
    }));
    await route.fulfill({ response, body: `${[...records, JSON.stringify(summary)].join("\n")}\n` });
  };
  await page.route("**/api/v1/*", growSummary);
  context.after(() => page.unroute("**/api/v1/*", growSummary));
  await openQuery(FLAGSHIP);
  await waitForText("#coverage summary", /1,800\/2,000 nodes.*\+195 more/);
  await page.locator(".bucket").first().waitFor();
  assert.equal(await page.locator("#coverage *").count(), 2);
  await page.click("#coverage summary");
  await waitForText("#coverage pre", "host-1999");
});

test("a missing node is named in a banner, and the histogram marks its time", async () => {
  cluster.killAgent("worker");
  await openQuery(FLAGSHIP);
  await waitForText("#coverage .incomplete", "PARTIAL 2/3 nodes · worker missing");
  await page.locator(".bucket.partial").first().waitFor();
});

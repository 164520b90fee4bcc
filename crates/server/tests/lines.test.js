// Filters, windows, and one event's details.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createEvent, DESKTOP, PHONE, repeat, setUpUi } from "./browser.js";

const HTML = `<img src=x onerror="document.title='injected'"><script>document.title='injected'</script>`;
const STACK = "Error: boom\n    at charge (pay.js:10)\n    at main (app.js:3)";

const ui = setUpUi({
  api: repeat(3600, (second) =>
    createEvent(second, "info", `served page ${second}`, { tenant: second % 4 ? "acme" : "big corp" }),
  ),
  jobs: [
    ...repeat(30, (index) => createEvent(index, "error", `job failed ${HTML}`)),
    createEvent(40, "warn", "crashed", { error: { stack: STACK } }),
    createEvent(41, "warn", "\x1b[31mpainted\x1b[0m \u202etxt.exe"),
  ],
  burst: repeat(30_000, (index) => createEvent(600 + index / 10_000, "debug", `tick ${index}`)),
});

test("the token leaves the URL, and its URL works in a tab that is already open", async () => {
  assert.equal(ui.page.url(), `${ui.cluster.url.origin}/`);
  const page = await ui.browser.newPage();
  await page.goto(`${ui.cluster.url.origin}/?query=failed&since=all`);
  await page.locator("#error", { hasText: "missing or wrong token" }).waitFor();
  await page.goto(page.url() + ui.cluster.url.hash);
  await page.locator("#summary", { hasText: "30 lines" }).waitFor();
});

test("a typed time is in the zone that the page names, and rows have their date", async () => {
  await ui.openQuery("served", { since: "2026-03-01 10:10:00", until: "2026-03-01 10:20" });
  await ui.waitForText("#summary", "600 lines");
  await ui.waitForText("#coverage", "2026-03-01 10:10:00 to 2026-03-01 10:20:00 UTC");
  await ui.waitForText("#results .row", "2026-03-01 10:19:59.000");
  await ui.waitForText("label", "since (UTC)");
});

test("a bar's count equals its lines at both edges of the window", async () => {
  for (const [index, count] of [
    [0, 23],
    [-1, 11],
  ]) {
    await ui.openQuery("served", { since: "2026-03-01 10:00:07", until: "2026-03-01 10:50:11" });
    const bucket = ui.page.locator(".bucket").nth(index);
    assert.match(await bucket.getAttribute("title"), new RegExp(`: ${count}\\b`));
    await bucket.click();
    await ui.waitForText("#summary", new RegExp(`^${count} lines`));
  }
});

test("an empty window offers the logs' own range, and `all` starts at the oldest log", async () => {
  await ui.openQuery("served", { since: "", until: "" });
  await ui.page.click("#link-note a");
  await ui.waitForText("#summary", "3,600 lines");
  await ui.openQuery("served", { since: "all", until: "" });
  await ui.waitForText("#coverage", "2026-03-01 10:00:00 to");
  await ui.waitForText(".axis", "2026-03-01 10:00:00");
});

test("errors show their position, and name the page's fields", async () => {
  await ui.openQuery("{level:error} then");
  await ui.waitForText("#error", "^");
  await ui.openQuery("served", { since: "never" });
  await ui.waitForText("#error", "since");
  assert.doesNotMatch(await ui.page.textContent("#error"), /--/);
});

test("HTML in a log line stays text in the list, the details, the context and an export", async () => {
  await ui.openQuery("level:error", { limit: "28" });
  await ui.page.locator("#results .row", { hasText: HTML }).nth(5).click();
  await ui.waitForText("#inspector .raw", "<script>");
  await ui.page.click('#inspector :text("Context")');
  await ui.page.locator("#inspector pre.matched").waitFor();
  assert.equal(await ui.page.locator("#inspector pre").count(), 28);
  assert.equal(await ui.page.locator("body img, body script").count(), 0);
  assert.equal(await ui.page.title(), "level:error · insitu");
  const { name, records } = await ui.exportResult();
  assert.deepEqual([name, records.length], ["insitu.ndjson", 31]);
  assert.equal(JSON.parse(records[0].text).msg, `job failed ${HTML}`);
});

test("color codes and direction overrides do not garble a line, and matches are highlighted", async () => {
  await ui.openQuery("painted not crashed");
  await ui.waitForText("#results .text", /^painted \\u202etxt\.exe/);
  assert.deepEqual(await ui.page.locator("#results mark").allTextContents(), ["painted"]);
});

test("an event opens as decoded fields that filter, exclude and copy", async () => {
  await ui.openQuery("crashed");
  await ui.page.click("#results .row");
  const stack = ui.page.locator(".field", { hasText: "error.stack" });
  assert.equal(await stack.locator("pre").innerText(), STACK);
  await stack.getByText("copy").click();
  assert.equal(await ui.page.evaluate(() => navigator.clipboard.readText()), STACK);
  for (const [action, count] of [
    ["filter", "2,700"],
    ["exclude", "900"],
  ]) {
    await ui.openQuery("served or absent");
    await ui.page.click("#results .row");
    await ui.page.locator(".field", { hasText: "acme" }).getByText(action).click();
    await ui.waitForText("#summary", new RegExp(`^${count} lines`));
  }
});

test("a group opens its lines", async () => {
  await ui.openQuery("served", { by: "tenant" });
  await ui.page.click('#groups :text("big corp")');
  await ui.waitForText("#summary", /^900 lines/);
});

test("the lines around an event are centred on it and mark it, also in a burst", async () => {
  await ui.openQuery('"tick 9000"');
  await ui.page.click("#results .row");
  await ui.page.click(':text("This node")');
  const selected = '#results [aria-selected="true"]';
  await ui.waitForText("#results .row", "tick 8999");
  await ui.waitForText("#results .row", "tick 9001");
  await ui.waitForText(selected, "tick 9000");
  assert.ok(await ui.isOnScreen(selected));
});

test("field names and values complete", async () => {
  await ui.openQuery("served");
  await ui.page.press("#query", "End");
  await ui.page.keyboard.type(" ten");
  await ui.page.click('#completions :text("tenant")');
  await ui.waitForText("#completions", "big corp");
  for (const key of ["ArrowUp", "Enter"]) await ui.page.keyboard.press(key);
  assert.equal(await ui.page.inputValue("#query"), 'served tenant:"big corp"');
});

test("on a phone, a line is readable", async (context) => {
  await ui.page.setViewportSize(PHONE);
  context.after(() => ui.page.setViewportSize(DESKTOP));
  await ui.openQuery("served");
  await ui.page.click("#results .row");
  assert.ok((await ui.page.locator("#results .text").first().boundingBox()).width > 180);
  assert.ok(await ui.isOnScreen("#inspector .message"));
  assert.equal(await ui.page.evaluate(() => document.documentElement.scrollWidth), PHONE.width);
});

test("following shows new lines, without a date", async () => {
  await ui.openQuery("deployed", { since: "", until: "" });
  await ui.page.click(':text("Follow")');
  await ui.waitForText("#progress", "Following");
  ui.cluster.appendEvents("api", [{ time: new Date().toISOString(), msg: "deployed v2" }]);
  await ui.waitForText("#results .row", /^\d\d:\d\d:\d\d.*deployed v2/);
});

test("a stopped server gets a plain message", async () => {
  await ui.openQuery("served");
  await ui.cluster.stopServer();
  await ui.page.click(".submit");
  await ui.waitForText("#error", "The server does not answer");
});

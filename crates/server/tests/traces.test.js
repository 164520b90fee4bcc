// Patterns, waterfalls and links to them.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createEvent, DESKTOP, FLAGSHIP, getTraceId, PHONE, repeat, setUpUi, WINDOW } from "./browser.js";

const LARGE_TRACE_ID = "f".repeat(32);
const ROOT_SPAN = "a".repeat(16);

/** One failed checkout every 20 s. */
const createRequestEvent = (index, second, level, msg, fields) =>
  createEvent(20 * index + second, level, msg, { trace_id: getTraceId(index), ...fields });
const createCharge = (index, second, level, msg) =>
  createRequestEvent(index, second, level, msg, {
    span_id: "b".repeat(16),
    parent_span_id: ROOT_SPAN,
    bank: index % 3 ? "north" : "south",
    card: `c${index}`,
  });
const createWork = (index) =>
  createEvent(index / 100, index === 7000 ? "error" : "info", `item ${index} done`, {
    trace_id: LARGE_TRACE_ID,
    span_id: `${1e15 + (index >> 2)}`,
  });

const ui = setUpUi({
  payment: repeat(150, (index) => [
    createCharge(index, 1, "warn", "retrying charge"),
    createCharge(index, 2, "warn", "retrying charge"),
    createCharge(index, 3, "error", "card declined"),
  ]),
  checkout: repeat(150, (index) => [
    createRequestEvent(index, 0, "info", "started", { span_id: ROOT_SPAN }),
    createRequestEvent(index, 4, "error", "checkout failed", { span_id: ROOT_SPAN }),
  ]),
  worker: repeat(10_000, createWork),
});

const openPermalink = async () =>
  ui.page.goto(await ui.page.locator("#permalink").evaluate((link) => link.href));

test("the query box has the focus, and shows a whole typed pattern with its result", async () => {
  await ui.page.keyboard.type(FLAGSHIP);
  assert.ok(await ui.page.locator("#query").evaluate((box) => box.scrollHeight <= box.clientHeight));
  for (const [name, value] of Object.entries({ by: "bank", ...WINDOW }))
    await ui.page.fill(`[name=${name}]`, value);
  await ui.page.press("#query", "Enter");
  await ui.waitForText("#summary", "150 traces");
  await ui.waitForText("#coverage", "COMPLETE 3/3 nodes");
  await ui.waitForText("#groups .row", /north\s*100/);
  await ui.waitForText("#results .trace", /4\.00 s\s*checkout payment.*payment: card declined/s);
  assert.equal(await ui.page.locator("#timeline .matched").count(), 3);
});

test("a group narrows a pattern, and a cut list of groups says so", async () => {
  await ui.openQuery(FLAGSHIP, { by: "card" });
  await ui.waitForText("#groups", "Only the 20 largest");
  await ui.openQuery(FLAGSHIP, { by: "bank" });
  await ui.page.click('#groups .row:has-text("south")');
  await ui.waitForText("#summary", /^50 traces/);
});

test("beside a pattern stand the origin of its errors and the messages, which open their lines", async () => {
  await ui.openQuery(FLAGSHIP);
  await ui.waitForText("#origins .row", /payment\s*150/);
  await ui.page.click('#patterns :text("card declined")');
  await ui.waitForText("#summary", "150 lines");
  assert.equal(ui.getParameter("query"), 'level>=warn "card declined"');
});

test("a link names the trace on the screen, clicked or not", async () => {
  await ui.openQuery(FLAGSHIP);
  await ui.waitForText("#timeline header", getTraceId(149));
  assert.equal(ui.getParameter("trace"), getTraceId(149));
  await ui.page.locator("#permalink").waitFor();
  await ui.page.click(`#results .trace[title="${getTraceId(145)}"]`);
  await openPermalink();
  await ui.waitForText("#timeline header", getTraceId(145));
});

test("a link opens a trace that has left the list, or says that it cannot", async () => {
  await ui.openQuery(FLAGSHIP, { trace: getTraceId(3) });
  await ui.waitForText("#timeline header", getTraceId(3));
  await ui.waitForText("#link-note", "not among the listed results");
  await ui.openQuery(FLAGSHIP, { trace: getTraceId(900) });
  await ui.waitForText("#link-note", "cannot be opened");
  assert.equal(await ui.page.locator("#timeline header").count(), 0);
});

test("a permalink includes a match that a fast clock put after the snapshot", async () => {
  const time = new Date(Date.now() + 3000).toISOString();
  ui.cluster.appendEvents("worker", [{ time, msg: "early bird", trace_id: getTraceId(800) }]);
  await ui.openQuery("{bird}", { since: "10m", until: "" });
  await openPermalink();
  await ui.waitForText("#summary", "1 trace");
  await ui.waitForText("#results .trace", getTraceId(800));
});

test("results page past 100 without losing the open trace", async () => {
  await ui.openQuery(FLAGSHIP, { trace: getTraceId(140) });
  await ui.page.click('#actions :text("More")');
  await ui.page.locator('#actions :text("Export")').waitFor();
  assert.equal(await ui.page.locator('#actions :text("More")').count(), 0);
  await ui.waitForText("#timeline header", getTraceId(140));
  await ui.page.press("#results .list", "End");
  await ui.waitForText("#timeline header", getTraceId(0));
});

test("the keyboard reaches the histogram, the list and the waterfall, also after scrolling", async () => {
  await ui.openQuery(FLAGSHIP);
  await ui.page.focus(".buckets");
  await ui.page.keyboard.press("Tab");
  for (let count = 0; count < 60; count++) await ui.page.keyboard.press("ArrowDown");
  await ui.waitForText("#timeline header", getTraceId(89));
  for (const key of ["Tab", "Tab", "Enter"]) await ui.page.keyboard.press(key);
  await ui.waitForText("#inspector .message", "card declined");
  await ui.page.focus(".buckets");
  for (const key of ["ArrowRight", "Shift+ArrowRight", "Enter"]) await ui.page.keyboard.press(key);
  await ui.waitForText("#summary", "3 traces");
});

test("a drag over the histogram narrows the window, also past its edge, and going back restores it", async () => {
  await ui.openQuery(FLAGSHIP);
  await ui.page.locator(".bucket").nth(80).hover();
  await ui.page.mouse.down();
  await ui.page.mouse.move(DESKTOP.width - 1, 400);
  await ui.page.mouse.up();
  await ui.waitForText("#summary", /^30 traces/);
  assert.equal(Date.parse(ui.getParameter("until")), Date.parse(WINDOW.until));
  await ui.page.goBack();
  await ui.waitForText("#summary", "150 traces");
});

test("a failing span opens its error, which can be copied", async () => {
  await ui.openQuery(FLAGSHIP);
  await ui.page.click('#timeline .span:has-text("checkout")');
  await ui.waitForText("#inspector .message", "checkout failed");
  assert.ok(await ui.isOnScreen("#inspector .message"));
  await ui.page.click('#inspector header :text("Copy")');
  assert.equal(
    JSON.parse(await ui.page.evaluate(() => navigator.clipboard.readText())).msg,
    "checkout failed",
  );
});

test("a pasted UUID or traceparent opens its trace", async () => {
  const id = getTraceId(7);
  for (const query of [
    id.replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-"),
    `traceparent: 00-${id}-${ROOT_SPAN}-01`,
  ]) {
    await ui.openQuery(query);
    await ui.waitForText("#timeline header", id);
  }
});

test("a trace of 10,000 events opens at its first error, and renders only its visible rows", async () => {
  await ui.openQuery(LARGE_TRACE_ID);
  await ui.waitForText("#timeline header", "10,000 events");
  assert.ok(await ui.isOnScreen("#timeline .first-error"));
  await ui.page.locator("#timeline .list").evaluate((list) => list.scrollTo(0, list.scrollHeight));
  await ui.waitForText("#timeline .row", "item 9999 done");
  assert.ok((await ui.page.locator("#timeline .row").count()) < 200);
});

test("on a phone, a trace and its error are readable", async (context) => {
  await ui.page.setViewportSize(PHONE);
  context.after(() => ui.page.setViewportSize(DESKTOP));
  await ui.openQuery(FLAGSHIP);
  await ui.page.click("#timeline .first-error");
  assert.ok((await ui.page.locator(".track").first().boundingBox()).width > 100);
  assert.ok((await ui.page.locator(".first-error .text").boundingBox()).width > 200);
  assert.ok(await ui.isOnScreen("#inspector .message"));
  assert.equal(await ui.page.evaluate(() => document.documentElement.scrollWidth), PHONE.width);
});

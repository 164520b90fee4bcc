// A click lists what its row counted.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createEvent, getTraceId, repeat, setUpUi } from "./browser.js";

const LONG_VALUE = "é".repeat(700);
const VALUES = ["Alice", "alice", "500", "500.0", "10.0.0.0/8", "10.1.2.3", LONG_VALUE, 'a*"\\b\n', ""];

/** Every request fails in checkout, and every third one before that in payment. */
const createFailure = (index, second, span_id, parent_span_id) =>
  createEvent(20 * index + second, "error", "failed", {
    trace_id: getTraceId(index),
    span_id,
    parent_span_id,
  });

const ui = setUpUi({
  checkout: repeat(30, (index) => createFailure(index, 2, "a".repeat(16))),
  payment: repeat(10, (index) => createFailure(3 * index, 1, "b".repeat(16), "a".repeat(16))),
  users: [
    ...VALUES.flatMap((user, index) =>
      repeat(index + 1, () => createEvent(index, "info", "login", { user })),
    ),
    createEvent(20, "info", "login"),
    createEvent(21, "info", "login", { user: { id: 1 } }),
    ...repeat(3, () => createEvent(22, "info", "logout", { user: "alice" })),
  ],
  web: [
    ...repeat(9, (index) => createEvent(index, "info", `"POST /checkout HTTP/1.1" 200 ${index} "-" "curl"`)),
    ...repeat(8, (index) => createEvent(index, "info", `"POST /checkout HTTP/1.1" 500 ${index} "-" "curl"`)),
    ...repeat(7, (index) => createEvent(index, "info", `retry ${index} of 9`)),
    ...repeat(6, (index) => createEvent(index, "info", `retry ${index} of 9 timed out`)),
    ...repeat(5, (index) => createEvent(index, "info", `${index} - 1`)),
    ...repeat(4, () => createEvent(0, "info", "crashed\n  at main\nKeyError: 'a'")),
    ...repeat(3, () => createEvent(0, "info", "crashed")),
  ],
  queue: [0, 5, 100].map((second, index) =>
    createEvent(second, "warn", "queued", { trace_id: getTraceId(500 + (index % 2)) }),
  ),
  batch: [
    ...[600, 601].map((index) => createEvent(1, "info", "submitted", { trace_id: getTraceId(index) })),
    createEvent(2, "info", `merged trace_id=${getTraceId(600)} trace_id=${getTraceId(601)}`),
  ],
  tenants: [
    [-600, "opened", 700, "north"],
    [1, "rejected", 700],
    [1, "rejected", 701, "south"],
    [2, "forwarded", 701, "north"],
  ].map(([second, msg, index, tenant]) =>
    createEvent(second, "info", msg, { trace_id: getTraceId(index), tenant }),
  ),
  jobs: [
    ...repeat(90, (index) =>
      createEvent(-600, "info", "scheduled", { trace_id: getTraceId(800 + index), pool: `p${index % 3}` }),
    ),
    ...repeat(90, (index) =>
      createEvent(1, "info", index % 3 ? "finished" : "expired", { trace_id: getTraceId(800 + index) }),
    ),
  ],
  routes: repeat(60, (index) =>
    createEvent(index, "info", "routed", { path: index % 3 ? "/pay" : "/Pay", node: `n${index % 4}` }),
  ),
  unordered: [0, 1, 4, 2, 3, 9, 4, 5, 6, 7].map((second, index) =>
    createEvent(second, "info", `position ${index}`),
  ),
  large: [createEvent(0, "info", "ab ".repeat(170_000), { payload: "x".repeat(500_000) })],
});

/** The rows of a side panel, once it is known which have a link. */
async function listRows(panel) {
  await ui.page.locator(`${panel} .row[href]`).first().waitFor();
  await ui.page.waitForFunction((panel) => !document.querySelector(`${panel} [aria-busy]`), panel);
  return ui.page.locator(`${panel} .row`).evaluateAll((rows) =>
    rows.map((row) => ({
      label: row.querySelector(".text").textContent,
      count: Number(row.querySelector(".muted").textContent),
      href: row.href,
    })),
  );
}

/** Opens the link of a row, and returns the CLI's results for the query that it opened. */
async function openRow({ label, count, href }, command) {
  assert.ok(href, `${label} has no link`);
  await ui.page.goto(href);
  await ui.waitForText("#coverage", "COMPLETE");
  assert.equal(Number.parseInt(await ui.page.textContent("#summary"), 10), count, label);
  return ui.runCli(command, ui.getParameter("query")).slice(0, -1);
}

test("a group of traces opens exactly its traces", async () => {
  for (const [panel, by, expected] of [
    ["#origins", "", { checkout: true, payment: true }],
    ["#groups", "service", { checkout: true }],
    ["#groups", "parent_span_id", { ["a".repeat(16)]: true, "(absent)": true }],
  ]) {
    await ui.openQuery("{level>=error}", { by });
    const rows = await listRows(panel);
    assert.deepEqual(Object.fromEntries(rows.map(({ label, href }) => [label, Boolean(href)])), expected);
    for (const row of rows.filter(({ href }) => href)) {
      assert.equal((await openRow(row, "traces")).length, row.count);
    }
  }
});

test("a group of traces does not open as many other traces", async () => {
  await ui.openQuery("{rejected}", { by: "tenant" });
  const rows = await listRows("#groups");
  const opened = [];
  for (const row of rows)
    opened.push([row.label, ...(await openRow(row, "traces")).map(({ trace_id }) => trace_id)]);
  assert.deepEqual(opened, [
    ["north", getTraceId(700)],
    ["south", getTraceId(701)],
  ]);
});

test("a bar of traces opens only if its window has just the traces that it counted", async () => {
  await ui.openQuery("{queued}");
  await ui.page.locator(".bucket").first().click();
  await ui.waitForText("#link-note", "counts the 1 trace");
  await ui.page.click('#link-note a:has-text("the 2 traces")');
  await ui.waitForText("#summary", /^2 traces/);
  await ui.openQuery("{queued}");
  await ui.page.locator(".bucket").nth(3).click();
  await ui.waitForText("#summary", /^1 trace/);
  await ui.waitForText("#timeline header", getTraceId(500));
});

test("a group of lines opens exactly its lines, whatever its value", async () => {
  await ui.openQuery("login || absent", { by: "user" });
  const rows = await listRows("#groups");
  assert.equal(rows.length, VALUES.length + 1);
  for (const row of rows) {
    const values = (await openRow(row, "search")).map(({ text }) => JSON.parse(text).user);
    if (row.label !== "(absent)") assert.deepEqual(values, Array(row.count).fill(VALUES[row.count - 1]));
  }
});

test("a message opens exactly its lines", async () => {
  for (const query of ["node:web", "node:web crashed"]) {
    await ui.openQuery(query);
    for (const row of await listRows("#patterns")) {
      await openRow(row, "search");
      const templates = ui.runCli("patterns", ui.getParameter("query")).slice(0, -1);
      assert.deepEqual(
        templates.map(({ template, count }) => [template, count]),
        [[row.label, row.count]],
      );
    }
  }
});

test("filter and exclude test exactly the logged value, also of `path` and `node`", async () => {
  for (const [value, action, count] of [
    ["/pay", "filter", 40],
    ["/pay", "exclude", 20],
    ["n3", "filter", 15],
    ["n3", "exclude", 45],
  ]) {
    await ui.openQuery("routed || absent");
    await ui.page.click("#results .row");
    await ui.page.locator(".field", { hasText: value }).getByText(action).click();
    await ui.page.waitForURL((url) => url.searchParams.get("query") !== "routed || absent");
    assert.equal((await openRow({ label: value, count, href: ui.page.url() }, "search")).length, count);
  }
});

test("an event that two traces share is in the timeline of each", async () => {
  assert.equal(ui.runCli("traces", "{merged}")[1].shared_events.length, 1);
  await ui.openQuery("{merged}");
  for (const index of [600, 601]) {
    await ui.page.click(`#results .trace[title="${getTraceId(index)}"]`);
    await ui.waitForText("#timeline header", new RegExp(`${getTraceId(index)}.*2 events`));
    await ui.page.click("#timeline .matched");
    await ui.waitForText("#inspector .message", "merged");
  }
});

test("context is in file order", async () => {
  await ui.openQuery('"position 3"');
  await ui.page.click("#results .row");
  await ui.page.click('#inspector :text("Context")');
  await ui.page.locator("#inspector pre.matched").waitFor();
  const texts = await ui.page.locator("#inspector pre").allTextContents();
  assert.deepEqual(
    texts.map((text) => JSON.parse(text).msg),
    repeat(10, (index) => `position ${index}`),
  );
});

test("a pasted trace ID, and a filter in its timeline, search the whole retention", async () => {
  await ui.openQuery("failed", { since: "1h", until: "" });
  await ui.page.fill("#query", getTraceId(3));
  await ui.page.press("#query", "Enter");
  await ui.page.click("#timeline .first-error");
  await ui.page.locator(".field", { hasText: "payment" }).first().getByText("filter").click();
  await ui.waitForText("#summary", /^10 lines/);
});

test("a side panel shows the notices of its query", async () => {
  await ui.openQuery("failed", { by: "servce" });
  const [notice] = ui.runCli("stats", "failed", { since: "all", by: "servce" }).at(-1).notices;
  await ui.waitForText("#groups .notice", notice);
});

test("a line of 1 MB opens, and offers no filter that a URL cannot hold", async () => {
  await ui.openQuery("node:large ab");
  await ui.page.click("#results .row");
  await ui.waitForText(".field", "payload");
  assert.equal(await ui.page.locator(".field", { hasText: "payload" }).locator("a").count(), 0);
});

test("a window of 5 ms has its messages and no error", async () => {
  await ui.openQuery("routed", { since: "2026-03-01T10:00:01Z", until: "2026-03-01T10:00:01.005Z" });
  await ui.waitForText("#patterns .row", "routed");
  assert.ok(await ui.page.isHidden("#error"));
});

test("a difference opens its traces although its event precedes the window", async () => {
  await ui.openQuery("{expired}");
  const [row] = await listRows("#differences");
  assert.equal(row.label, "pool=p0");
  await openRow({ ...row, count: 30 }, "traces");
});

test("a filter keeps the traces of an event that precedes the window", async () => {
  await ui.openQuery("{expired or finished}");
  await ui.page.getByLabel("all events").check();
  await ui.page.locator("#timeline").getByText("scheduled").first().click();
  await ui.page.locator(".field", { hasText: "pool" }).getByText("filter").click();
  await ui.waitForText("#summary", /^30 traces/);
});

test("the inspector lists the columns of a CSV row, and filters by them", async () => {
  const rows = ["ann", "bob"].map((clerk) => `2026-03-01T10:00:00Z,voided,WARN,${clerk}\n`);
  ui.cluster.appendBytes("users", `time,message,level,clerk\n${rows.join("")}`, "till.log");
  await ui.openQuery("voided");
  await ui.page.locator("#results .row", { hasText: "ann" }).click();
  const field = ui.page.locator(".field", { hasText: "clerk" });
  assert.equal(await field.locator("pre").innerText(), "ann");
  await field.getByText("filter").click();
  await ui.waitForText("#summary", /^1 line/);
});

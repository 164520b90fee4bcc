// The builder, completion, the charts and the graph show what their controls say.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createEvent, DESKTOP, getTraceId, PHONE, repeat, setUpUi, WINDOW } from "./browser.js";
import { runCommand } from "./cluster.js";

const CHAIN = ["ts-preserve-other-service", "ts-security-service", "ts-order-other-service"];
const getSpanId = (index) => `${index + 1}`.repeat(16);

/** Every second request fails: every tenth at once, and the others after 3 s and a retry. */
const createRequest = (index) => {
  const createStep = (seconds, level, message) =>
    createEvent(60 * index + seconds, level, message, {
      trace_id: getTraceId(index),
      route: index < 20 ? "/old" : "",
    });
  if (index % 2) return [createStep(0, "info", "started")];
  const end =
    index % 10
      ? [createStep(1, "warn", "retrying"), createStep(3, "error", "failed")]
      : [createStep(0.1, "error", "failed")];
  return [createStep(0, "info", "started"), ...end];
};

const ui = setUpUi({
  shop: repeat(60, createRequest),
  tenants: repeat(1000, (index) =>
    repeat(index < 250 ? 2 : 1, () =>
      createEvent(index, "info", "billed", { tenant: `t-${index}`, balance: -1 - (index % 50) }),
    ),
  ),
  // The first service calls the last both directly and through the second.
  calls: [[0], [1, 0], [2, 1], [2, 0]].map(([service, parent], index) =>
    createEvent(index, "info", "called", {
      service: CHAIN[service],
      trace_id: getTraceId(100),
      span_id: getSpanId(index),
      parent_span_id: parent === undefined ? undefined : getSpanId(parent),
    }),
  ),
  // The message is absent only from the window's first ten minutes.
  routine: [
    ...repeat(100, (index) => createEvent(30 * index - 3000, "warn", "slow disk")),
    createEvent(0, "info", "checked"),
    ...repeat(100, (index) => createEvent(30 * index + 600, "warn", "slow disk")),
  ],
});

const waitForCount = (text) => ui.waitForText("#summary", new RegExp(`^${text}`));

/** Each of `rows` has a filter, and maybe a relation and the bounds `at most` and `at least`. */
async function fillBuilder(rows) {
  await ui.openQuery("");
  await ui.page.click("#builder-toggle");
  for (const [index, { filter, relation, ...bounds }] of rows.entries()) {
    const getControl = (label) => ui.page.getByLabel(`Step ${index + 1}: ${label}`);
    if (index > 0) await ui.page.click(':text("Add a step")');
    if (relation) await getControl("relation").selectOption({ label: relation });
    await getControl("filter").fill(filter);
    for (const [name, value] of Object.entries(bounds))
      await getControl(`steps so far take ${name}`).fill(value);
  }
}

test("the builder writes what its rows say", async () => {
  const started = { filter: "started" };
  for (const [count, ...rows] of [
    [6, { filter: "failed" }, { ...started, relation: "and, in any order", "at most": "1s" }],
    [24, started, { filter: "failed", relation: "and, in any order", "at least": "1s" }],
    [
      6,
      started,
      { filter: "retrying", relation: "but never" },
      { filter: "failed", relation: "followed by" },
    ],
    [31, { filter: "" }, { filter: "level:error", relation: "but never" }],
    [0, { ...started, "at most": "1s" }, { filter: "failed", relation: "which calls", "at most": "2s" }],
  ]) {
    await fillBuilder(rows);
    await ui.page.click(".submit");
    await waitForCount(`${count} traces`);
    await ui.page.reload();
    await ui.page.click("#builder-toggle");
    assert.equal(await ui.page.locator("#builder .completed").count(), rows.length);
    assert.equal((await ui.page.textContent("#builder .notice")).trim(), "");
  }
});

test("a bound that no pattern can express is named, and blocks no typed query", async () => {
  const rows = ["started", "retrying", "failed"].map((filter, index) => ({
    filter,
    relation: index && "and, in any order",
  }));
  for (const bound of ["1s", "2"]) {
    await fillBuilder([rows[0], rows[1], { ...rows[2], "at most": bound }]);
    await ui.waitForText("#builder .notice", "Step 3: In any order");
    await ui.page.click(".submit");
    assert.equal(ui.getParameter("query"), "");
    await ui.page.fill("#query", "failed");
    await ui.page.press("#query", "Enter");
    await waitForCount("30 lines");
  }
});

test("on a phone, the builder's filter has the whole width", async (context) => {
  await ui.page.setViewportSize(PHONE);
  context.after(() => ui.page.setViewportSize(DESKTOP));
  await fillBuilder([{ filter: "started" }, { filter: "failed" }]);
  const getWidth = async (label) => (await ui.page.getByLabel(`Step 2: ${label}`).boundingBox()).width;
  assert.ok((await getWidth("filter")) > 300 && (await getWidth("at least … times")) < 100);
});

test("completion finds rare values, knows each operator, and joins no words", async (context) => {
  // A loaded machine may exceed the timeout of 2 s.
  await ui.page.route(/timeout=2s/, (route) =>
    route.continue({ url: route.request().url().replace("timeout=2s", "timeout=60s") }),
  );
  context.after(() => ui.page.unrouteAll({ behavior: "ignoreErrors" }));
  await ui.openQuery("");
  for (const [text, expected] of [
    ["tenant:t-97", /t-970.*t-979/],
    ["level>=", /warn/],
    ["-serv", /^service/],
    ["tenant:(t-1 or t-99", /t-999/],
    ["service in (shop, ten", /^tenants$/],
  ]) {
    await ui.page.fill("#query", text);
    await ui.waitForText("#completions", expected);
  }
  await ui.page.fill("#query", "service:failed");
  for (const key of [...Array(6).fill("ArrowLeft"), "s", "h"]) await ui.page.press("#query", key);
  await ui.page.click('#completions :text-is("shop")');
  assert.equal(await ui.page.inputValue("#query"), "service:shop failed");
});

test("line charts have a time axis and the histogram's width, and negative values stay inside", async () => {
  await ui.openQuery("billed", { share: "tenant:t-1*", value: "balance" });
  await ui.waitForText("#metrics .axis", /10:00:00.*11:00:00/);
  await ui.waitForText("#metrics figcaption", /low -\d+.*peak -\d/);
  const bars = await ui.page.locator("#histogram .buckets").boundingBox();
  for (const figure of await ui.page.locator("figure .buckets").all()) {
    const box = await figure.boundingBox();
    assert.deepEqual([box.x, box.width], [bars.x, bars.width]);
    const ranges = await figure
      .locator("path")
      .evaluateAll((paths) => paths.map((path) => [path.getBBox().y, path.getBBox().height]));
    assert.ok(ranges.every(([top, height]) => top >= 0 && top + height <= 100.01));
  }
});

test("without `by`, the figures of the whole window are shown", async () => {
  await ui.openQuery("billed", { distinct: "tenant" });
  await ui.waitForText("#groups", "1,000 distinct");
  await ui.openQuery("{started}", { share: "level:error" });
  await ui.waitForText("#groups", "share 50%");
});

test("the earlier period of traces keeps the bars, and lists a group that has ended", async () => {
  for (const offset of ["10m", "1 day", "7s"]) {
    await ui.openQuery("{failed}", { since: "2026-02-27T11:00:00Z", offset });
    await ui.page.locator("#histogram[aria-busy=false] .bucket").first().waitFor();
    await ui.waitForText(
      "#histogram",
      offset === "7s" ? "The earlier period is not drawn" : "line: earlier period",
    );
  }
  await ui.openQuery("{failed}", { since: "2026-03-01T10:30:00Z", offset: "30m", by: "route" });
  await ui.waitForText("#groups .group", /^\/old\s*0.*earlier 10/);
  await ui.waitForText("#groups .group", /^\(empty\)\s*15/);
});

test("the graph takes the unsent input, and has a permalink and a history", async () => {
  await ui.openQuery("", { since: "", until: "" });
  await ui.page.fill("#query", "{called}");
  await ui.page.fill("[name=since]", WINDOW.since);
  await ui.page.click("#graph-link");
  await waitForCount("1 trace");
  assert.match(await ui.page.getAttribute("#permalink", "href"), /view=graph.*until=\d|until=\d.*view=graph/);
  await ui.page.locator("svg .service", { hasText: "ts-security" }).click();
  await ui.waitForText("#results header", "2 edges of");
  await ui.page.goBack();
  await ui.waitForText("#results header", /^3 edges/);
});

test("the graph has both names of an edge, and no edge behind a box", async () => {
  await ui.openQuery("{called}", { view: "graph" });
  await ui.waitForText("#results header", /^3 edges/);
  const cells = ui.page.locator("#results td:first-child");
  assert.ok(await cells.evaluateAll((all) => all.every((cell) => cell.scrollWidth <= cell.clientWidth)));
  const isHidden = await ui.page
    .locator(".graph-parts svg")
    .evaluate((svg) =>
      [...svg.querySelectorAll(".line")].some((line) =>
        [0.2, 0.35, 0.5, 0.65, 0.8].some((share) =>
          [...svg.querySelectorAll("rect")].some((box) =>
            box.isPointInFill(line.getPointAtLength(share * line.getTotalLength())),
          ),
        ),
      ),
    );
  assert.ok(!isHidden);
});

/** Opens `parameters` on a saved result that has all lines of `WINDOW`. */
async function openSavedResult(context, parameters) {
  const flags = ["--since", WINDOW.since, "--until", WINDOW.until, "-n", "all", "-o", "ndjson"];
  const records = runCommand("search", "--config", ui.cluster.config, ...flags, "*");
  const url = await ui.cluster.startServer(
    "--from",
    ui.cluster.writeFile(`${context.name.length}.ndjson`, records),
  );
  const page = await ui.browser.newPage();
  context.after(() => page.close());
  await page.goto(`${url.origin}/?${new URLSearchParams(parameters)}${url.hash}`);
  return page;
}

test("a saved result cannot show that a message is new", async (context) => {
  await ui.openQuery("disk");
  await ui.waitForText("#patterns .row[href]", /^slow disk/);
  const page = await openSavedResult(context, { query: "disk" });
  assert.equal(await page.locator("#patterns .row[href] mark").textContent(), "new?");
});

test("the bars after the end of a saved result are hatched", async (context) => {
  const page = await openSavedResult(context, {
    query: "disk",
    since: WINDOW.since,
    until: "2026-03-01T12:00:00Z",
  });
  await page.locator("#histogram[aria-busy=false] .bucket").first().waitFor();
  assert.notEqual(await page.locator(".bucket.partial").count(), 0);
});

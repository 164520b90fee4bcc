// An edge of the graph and a group of traces open exactly the traces that they counted.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createEvent, getTraceId, repeat, setUpUi, WINDOW } from "./browser.js";

const TRACE_COUNT = 60;
const SERVICES = ["gateway", "checkout", "payment"];
/** The service with the last error of a trace. All three have one. */
const getLastService = (index) => SERVICES[[0, 0, 0, 1, 1, 2][index % 6]];

/** No line has a parent ID. Gateway calls checkout, which calls payment, but in every tenth trace gateway calls that too. */
const createSpan = (service, index) => {
  const isDirect = service === "payment" && index % 10 === 0;
  const [start, end] = isDirect
    ? [13, 15]
    : { gateway: [0, 20], checkout: [2, 10], payment: [4, 6] }[service];
  const fields = { trace_id: getTraceId(index), span_id: `${SERVICES.indexOf(service) + 1}`.repeat(16) };
  const level = isDirect && index % 20 === 0 ? "error" : "info";
  return [
    createEvent(30 * index + start, "info", "called", fields),
    createEvent(30 * index + end, level, "returned", fields),
  ];
};
const createFailure = (service, index) =>
  createEvent(
    1900 + 20 * index + (service === getLastService(index) ? 9 : 2 * SERVICES.indexOf(service)),
    "error",
    "failed",
    {
      trace_id: getTraceId(100 + index),
      tenant: service === "gateway" ? `t "${index % 4}"\n` : undefined,
    },
  );

const ui = setUpUi(
  Object.fromEntries(
    SERVICES.map((service) => [
      service,
      [createSpan, createFailure].flatMap((create) => repeat(TRACE_COUNT, (index) => create(service, index))),
    ]),
  ),
);

const waitForCount = (count) => ui.waitForText("#summary", new RegExp(`^${count} traces? `));
const listIds = (isIncluded) =>
  repeat(TRACE_COUNT, (index) => (isIncluded(index) ? getTraceId(100 + index) : []));

/** Checks the page's count, its bars and its export. */
async function assertTraces(expectedIds) {
  await waitForCount(expectedIds.length);
  await ui.waitForText("#coverage", "COMPLETE");
  await ui.page.locator("#histogram[aria-busy=false]").waitFor();
  const titles = await ui.page
    .locator("#histogram .bucket")
    .evaluateAll((buckets) => buckets.map(({ title }) => title));
  assert.equal(
    titles.reduce((sum, title) => sum + Number(/: (\d+)/.exec(title)[1]), 0),
    expectedIds.length,
  );
  const { name, records } = await ui.exportResult();
  assert.deepEqual(
    [name, records.flatMap(({ trace_id }) => trace_id ?? []).sort()],
    ["insitu.ndjson", expectedIds],
  );
}

test("an edge without parent IDs opens the traces that have such a call", async () => {
  for (const [edge, link, count] of [
    ["gateway → payment", 0, 6],
    ["gateway → payment", 1, 3],
    ["checkout → payment", 0, 54],
  ]) {
    await ui.openQuery("", { view: "graph", until: "2026-03-01T10:31:00Z" });
    const row = ui.page.locator("#results tr", { hasText: edge });
    assert.match(
      await row
        .locator("td")
        .nth(1 + link)
        .textContent(),
      new RegExp(`^${count}\\b`),
    );
    await row.locator("a").nth(link).click();
    await waitForCount(count);
  }
});

test("known issue: an edge counts a call before the window, whose trace its link lacks", async () => {
  await ui.openQuery("", { view: "graph", since: "2026-03-01T10:00:45Z", until: "2026-03-01T10:31:00Z" });
  await ui.waitForText("#results tr", /checkout → payment ~\s*54/);
  await ui.page.click('#results a:text("checkout → payment")');
  await ui.waitForText("#coverage", "COMPLETE");
  await waitForCount(53);
});

for (const by of ["service", "node"]) {
  test(`a group by ${by} opens and excludes exactly its traces, although all have its value`, async () => {
    await ui.openQuery("{failed}", { by });
    await ui.page.locator("#groups .row[href]", { hasText: /checkout\s*20/ }).click();
    await assertTraces(listIds((index) => getLastService(index) === "checkout"));
    await ui.openQuery("{failed}", { by });
    await ui.page.locator("#groups").getByLabel("Exclude gateway").click();
    await assertTraces(listIds((index) => getLastService(index) !== "gateway"));
    await ui.page.locator("#groups").getByLabel("Exclude payment").click();
    await assertTraces(listIds((index) => getLastService(index) === "checkout"));
  });
}

test("an open group keeps its traces when it is grouped by another field or narrowed", async () => {
  const isInGroup = (index) => getLastService(index) === "checkout";
  await ui.openQuery("{failed}", { group: "1:service=checkout", by: "tenant" });
  await ui.page.locator("#groups .row[href]", { hasText: /t "1"\s*5/ }).click();
  await assertTraces(listIds((index) => isInGroup(index) && index % 4 === 1));
  await ui.openQuery("{failed service:(checkout or payment)} and {service:gateway}", {
    group: "1:service=checkout",
  });
  await assertTraces(listIds(isInGroup));
  await ui.page.fill("#query", "{failed}");
  await ui.page.press("#query", "Enter");
  await waitForCount(TRACE_COUNT);
});

test("each group has as many traces as its row, for any field", () => {
  for (const pattern of ["{failed}", "{level:error} times 2", "{called} and not {level:error}"]) {
    for (const by of ["service", "tenant", "first_error.service", "span_id"]) {
      const records = ui.runCli("traces", pattern, { ...WINDOW, by });
      const { total } = records.pop().count;
      for (const { group, count } of records) {
        const filter = group[by] === null ? by : `${by}=${JSON.stringify(group[by])}`;
        const counts = [filter, `!${filter}`].map(
          (group) => ui.runCli("traces", pattern, { ...WINDOW, group, limit: "0" }).at(-1).count.total,
        );
        assert.deepEqual(counts, [count, total - count], `${pattern} ${filter}`);
      }
    }
  }
});

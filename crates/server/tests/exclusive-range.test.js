// Bug 2656: the page fails a pattern whose step has a range with an excluded upper bound.

import assert from "node:assert/strict";
import { test } from "node:test";
import { getTraceId, repeat, setUpUi } from "./browser.js";

const time = new Date(Date.now() - 60_000).toISOString();
const ui = setUpUi({ web: repeat(10, (index) => ({ time, status: 502, trace_id: getTraceId(index) })) }, {});

for (const [title, pattern] of [
  ["a step with an inclusive range has its traces", "{status:[500 TO 599]}"],
  ["a step with an exclusive range has its traces", "{status:[500 TO 600}}"],
]) {
  test(title, async () => {
    assert.equal(ui.runCli("traces", pattern).at(-1).count.total, 10);
    await ui.openQuery(pattern);
    await ui.page.locator("#histogram[aria-busy=false], #error:visible").first().waitFor();
    assert.equal(await ui.page.locator("#error").isVisible(), false);
    assert.match(await ui.page.locator("#summary").textContent(), /^10 traces/);
  });
}

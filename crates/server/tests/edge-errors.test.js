// Bug 2644: the errors of an edge include 5xx statuses, but their link selects only levels.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { createEvent, getTraceId, repeat, setUpUi } from "./browser.js";

for (const [title, level] of [
  ["an edge's errors open the calls that log an error", "error"],
  ["an edge's errors open the calls that log a 5xx at info", "info"],
]) {
  describe(title, () => {
    const caller = (index) => ({ service: "gateway", trace_id: getTraceId(index), span_id: "1".repeat(16) });
    const callee = {
      service: "payment",
      span_id: "2".repeat(16),
      parent_span_id: "1".repeat(16),
      status: 502,
    };
    const ui = setUpUi({
      gateway: repeat(10, (index) => createEvent(10 * index, "info", "received", caller(index))),
      payment: repeat(10, (index) =>
        createEvent(10 * index + 1, level, "done", { ...caller(index), ...callee }),
      ),
    });

    test(title, async () => {
      await ui.openQuery("", { view: "graph" });
      await ui.page.locator("#results td a", { hasText: "10 (100%)" }).click();
      await ui.page.locator("#histogram[aria-busy=false]").waitFor();
      await ui.waitForText("#coverage", "COMPLETE");
      assert.match(await ui.page.locator("#summary").textContent(), /^10 traces/);
    });
  });
}

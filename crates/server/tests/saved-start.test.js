// Bug 2649: with `serve --from`, a start without an end gets the end `now`, which the file does not cover.

import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { createEvent, repeat, setUpUi, WINDOW } from "./browser.js";
import { runCommand } from "./cluster.js";

describe("a saved result", () => {
  const ui = setUpUi({ web: repeat(10, (index) => createEvent(600 + index, "error", "failed")) });
  const since = createEvent(300).time;

  for (const [title, parameters] of [
    ["a window inside the file is complete", { since, until: WINDOW.until }],
    ["a start inside the file is complete, as for the command", { since }],
  ]) {
    test(title, async () => {
      const flags = ["--since", WINDOW.since, "--until", WINDOW.until, "--limit", "all", "-o", "ndjson"];
      const saved = runCommand("search", "*", "--config", ui.cluster.config, ...flags);
      const path = ui.cluster.writeFile(`saved-${Object.keys(parameters).length}.ndjson`, saved);
      // It throws unless the result is complete.
      runCommand("search", "failed", "--from", path, "--since", since);
      const url = await ui.cluster.startServer("--from", path);
      const page = await ui.browser.newPage();
      await page.goto(`${url.origin}/?${new URLSearchParams({ query: "failed", ...parameters })}${url.hash}`);
      await page.locator("#histogram[aria-busy=false]").waitFor();
      assert.match(await page.locator("#coverage").textContent(), /^COMPLETE/);
    });
  }
});

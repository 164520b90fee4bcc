// The mark of a message that begins with a deployment, which also starts a new log.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createEvent, repeat, setUpUi } from "./browser.js";

const ROUTINE_MESSAGES = "cache disk queue lock socket token lease quota pool".split(" ");
const createRoutine = (service, start, end) =>
  repeat((end - start) / 20, (index) =>
    ROUTINE_MESSAGES.map((word) =>
      createEvent(start + 20 * index, "error", `${word} ${word}ing failed${word}`, { service }),
    ),
  );
const createCause = (service) =>
  repeat(6, (index) => createEvent(3000 + 100 * index, "error", "unknown currency", { service }));
const sortByTime = (events) => events.sort((left, right) => left.time.localeCompare(right.time));

const ui = setUpUi({
  "old-pod": createRoutine("replaced", -7200, 3000),
  "new-pod": sortByTime([...createRoutine("replaced", 3000, 3600), ...createCause("replaced")]),
  host: sortByTime([...createRoutine("kept", -7200, 3600), ...createCause("kept")]),
});

for (const [title, service] of [
  ["a new message in an old log is listed first", "kept"],
  ["a new message in a new log is marked and listed", "replaced"],
]) {
  test(title, async () => {
    await ui.openQuery(`level:error service:${service}`);
    await ui.page.locator("#patterns .row[href]").first().waitFor();
    assert.match(await ui.page.locator("#patterns").textContent(), /new\??unknown currency/);
  });
}

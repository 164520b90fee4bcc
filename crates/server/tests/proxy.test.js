// What the headers of a result tell a proxy and the page.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createEvent, setUpUi } from "./browser.js";

const ui = setUpUi({ web: [createEvent(60, "error", "failed")] });

test("a streamed result turns off the buffer of nginx", async () => {
  const headers = { Authorization: `Bearer ${ui.cluster.url.hash.split("=")[1]}` };
  const response = await fetch(`${ui.cluster.url.origin}/api/v1/search?query=failed`, { headers });
  await response.text();
  assert.equal(response.headers.get("X-Accel-Buffering"), "no");
});

test("the report of a CSV export states its caveats", async () => {
  const headers = { "Insitu-Status": "complete", "Insitu-Caveats": "deleted_logs,estimate" };
  await ui.page.route(/output=csv/, (route) => route.fulfill({ headers, body: "time\n" }));
  await ui.openQuery("failed");
  await ui.page.click('#actions :text("CSV")');
  await ui.waitForText("#export", "COMPLETE");
  assert.match(await ui.page.textContent("#export"), /were deleted · the figures are estimated/);
});

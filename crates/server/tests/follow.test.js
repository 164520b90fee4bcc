// Following says what it leaves out, and when it has stopped.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createEvent, repeat, setUpUi } from "./browser.js";

const FOLLOW = { since: "all", until: "", follow: "true" };
const createNewEvent = (msg) => ({ time: new Date().toISOString(), msg });

const ui = setUpUi({ api: repeat(1500, (index) => createEvent(index, "info", `served ${index}`)) });

test("a window with an end is searched, and not followed", async () => {
  await ui.openQuery("served", { ...FOLLOW, until: "2026-03-01T10:01:00Z" });
  await ui.waitForText("#summary", /^60 lines/);
});

test("a click is not lost to lines that arrive while the button is down", async () => {
  await ui.openQuery('"served 7" or deployed', FOLLOW);
  await ui.page.hover("#results .row");
  await ui.page.mouse.down();
  const height = await ui.page.locator("#results .list > div").evaluate(({ style }) => style.height);
  ui.cluster.appendEvents("api", [createNewEvent("deployed")]);
  await ui.page.waitForFunction(
    (old) => document.querySelector("#results .list > div").style.height !== old,
    height,
  );
  await ui.page.mouse.up();
  await ui.waitForText("#inspector .message", "served 7");
  await ui.waitForText("#results .row", "deployed");
});

test("both cuts of the list are stated", async () => {
  await ui.openQuery("served", FOLLOW);
  await ui.waitForText("#summary", "newest 100 of 1,500 lines");
  await ui.waitForText("#results .row", "served 1499");
  ui.cluster.appendEvents(
    "api",
    repeat(12_000, () => createNewEvent("served again")),
  );
  await ui.waitForText("#summary", "holds 10,000 lines, and has dropped 2,100");
});

/** Returns a function that opens a tab of one browser at `url`, and waits for a text in it. */
async function createTabOpener(context, url) {
  const browserContext = await ui.browser.newContext({ ignoreHTTPSErrors: true });
  context.after(() => browserContext.close());
  return async (parameters, selector, hasText) => {
    const page = await browserContext.newPage();
    await page.goto(`${url.origin}/?${new URLSearchParams(parameters)}${url.hash}`);
    await page.locator(selector, { hasText }).waitFor();
    return page;
  };
}

test("over TLS, seven tabs follow at once", async (context) => {
  const openTab = await createTabOpener(context, await ui.cluster.startTlsServer());
  for (let index = 0; index < 7; index++)
    await openTab({ query: "deployed", ...FOLLOW }, "#results .row", "deployed");
});

test("followers leave connections for other tabs, and take turns", async (context) => {
  const openTab = await createTabOpener(context, ui.cluster.url);
  const tabs = [];
  for (let index = 0; index < 6; index++) {
    tabs.push(
      await openTab({ query: "deployed", ...FOLLOW }, "#progress", index < 4 ? "Following" : "Waiting"),
    );
  }
  await openTab({ query: "deployed", since: "all" }, "#summary", "1 line");
  await tabs[0].close();
  await tabs[4].locator("#results .row").waitFor();
});

test("a follower that has stopped does not say that it is following", async () => {
  await ui.openQuery("deployed", FOLLOW);
  await ui.waitForText("#results .row", "deployed");
  await ui.cluster.stopServer();
  await ui.waitForText("#progress", "Stopped");
  assert.deepEqual(await ui.page.locator("#actions button").allTextContents(), ["Follow again"]);
});

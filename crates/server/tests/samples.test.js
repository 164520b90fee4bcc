// The page on the logs of a real web stack, with nginx, Flask, pino and Postgres. It needs the samples.

import assert from "node:assert/strict";
import { existsSync } from "node:fs";
import { join } from "node:path";
import { describe, test } from "node:test";
import { PHONE, setUpUi } from "./browser.js";

const DIRECTORY = join(import.meta.dirname, "../../../../shared/samples/real-stack");

describe("a real stack", { skip: !existsSync(DIRECTORY) && "the samples are absent" }, () => {
  const ui = setUpUi(DIRECTORY, { since: "2027-01-08T11:42:00Z", until: "2027-01-08T11:50:00Z" });

  test("every example finds something", async () => {
    const queries = await ui.page
      .locator("#examples a")
      .evaluateAll((links) => links.map(({ search }) => search));
    assert.ok(queries.length > 0);
    for (const search of queries) {
      const { query, ...parameters } = Object.fromEntries(new URLSearchParams(search));
      await ui.openQuery(query, parameters);
      await ui.waitForText("#summary", /^[1-9]/);
    }
  });

  test("the failed requests show their cause, and a click on it narrows them", async () => {
    await ui.openQuery("{status:500}");
    await ui.waitForText("#summary", "229 traces");
    await ui.waitForText("#origins .row", /checkout\s*229/);
    await ui.waitForText("#patterns .row", /^new/);
    await ui.page.click('#differences :text("GBP")');
    await ui.page.waitForURL(/currency/);
    await ui.waitForText("#summary", "229 traces");
    assert.match(ui.getParameter("query"), /and \{currency/);
  });

  test("on a phone, a request runs from the proxy to the stack trace", async () => {
    await ui.page.setViewportSize(PHONE);
    await ui.openQuery("{status:500}");
    await ui.waitForText("#timeline .span", "lb-1");
    await ui.page.click("#timeline .first-error");
    await ui.waitForText("#inspector .message", "KeyError");
  });
});

// A headless Chromium with the web UI of a real cluster, for the tests of one file.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { after, before } from "node:test";
import { chromium } from "playwright-core";
import { runCommand, startCluster } from "./cluster.js";

export const FLAGSHIP = "({service:payment retrying} times 2 within 2s) then {service:checkout level:error}";
export const WINDOW = { since: "2026-03-01T10:00:00Z", until: "2026-03-01T11:00:00Z" };
export const DESKTOP = { width: 1280, height: 720 };
export const PHONE = { width: 390, height: 844 };

export const getTraceId = (index) => `${index + 1000}`.repeat(8);
export const repeat = (count, create) => Array.from({ length: count }, (_, index) => create(index)).flat();

export const parseRecords = (text) =>
  text
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));

/** An event `seconds` after the start of `WINDOW`. */
export function createEvent(seconds, level, msg, fields) {
  const time = new Date(Date.parse(WINDOW.since) + seconds * 1000).toISOString();
  return { time, level, msg, ...fields };
}

export function launchBrowser() {
  const executablePath =
    process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  return chromium.launch({ executablePath });
}

/** Returns an object whose `cluster`, `browser` and `page` exist once the tests run. */
export function setUpUi(source, window = WINDOW, serverEnvironment = {}) {
  const pageErrors = [];
  const ui = {
    openQuery: (query, parameters = {}) =>
      ui.page.goto(`${ui.cluster.url.origin}/?${new URLSearchParams({ query, ...window, ...parameters })}`),
    waitForText: (selector, hasText) => ui.page.locator(selector, { hasText }).first().waitFor(),
    /** The CLI's records for a command, with the summary last. */
    runCli(command, query, parameters = window) {
      const flags = Object.entries(parameters).flatMap(([name, value]) =>
        value ? `--${name}=${value}` : [],
      );
      return parseRecords(
        runCommand(command, "--config", ui.cluster.config, "-o", "ndjson", ...flags, "--", query),
      );
    },
    /** Clicks `Export`, and returns the file's name and records. */
    async exportResult(timeout = 30_000) {
      const [download] = await Promise.all([
        ui.page.waitForEvent("download", { timeout }),
        ui.page.click('#actions :text("Export")'),
      ]);
      return {
        name: download.suggestedFilename(),
        records: parseRecords(readFileSync(await download.path(), "utf8")),
      };
    },
    getParameter: (name) => new URL(ui.page.url()).searchParams.get(name),
    /** Whether the element is drawn where the user can see it: inside the viewport, and not clipped or covered. */
    isOnScreen: (selector) =>
      ui.page
        .locator(selector)
        .first()
        .evaluate((element) => {
          const { x, y, width, height } = element.getBoundingClientRect();
          return element.contains(document.elementFromPoint(x + width / 2, y + Math.min(height, 20) / 2));
        }),
  };
  before(async () => {
    ui.cluster = await startCluster(source, serverEnvironment);
    ui.browser = await launchBrowser();
    const permissions = ["clipboard-read", "clipboard-write"];
    ui.page = await ui.browser.newPage({ viewport: DESKTOP, timezoneId: "America/Chicago", permissions });
    ui.page.on("pageerror", (error) => pageErrors.push(error));
    ui.page.on("request", (request) => assert.equal(new URL(request.url()).origin, ui.cluster.url.origin));
    await ui.page.goto(ui.cluster.url.href);
  });
  after(async () => {
    await ui.browser?.close();
    await ui.cluster?.stop();
    assert.deepEqual(pageErrors, []);
  });
  return ui;
}

// The marks of rises on the logs of two weeks.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createEvent, DESKTOP, PHONE, setUpUi, WINDOW } from "./browser.js";
import { createRandom, DAY, HOUR, listTimes, MINUTE } from "./rises.js";

const [SHORT_ONSET, OLD_ONSET, LAST_ONSET] = [9 * DAY + 10 * MINUTE, 5 * DAY + HOUR, 14 * DAY - 2 * HOUR];
const getTime = (offset) => new Date(Date.parse(WINDOW.since) + offset).toISOString();

/** One failure a minute, and `factor` of them in each of `rises`. */
function createErrors(seed, message, ...rises) {
  const getRate = (time) => rises.find(([onset, length]) => time >= onset && time < onset + length)?.[2] ?? 1;
  const times = listTimes(createRandom(seed), { start: 0, end: 14 * DAY, getRate });
  return times.sort((left, right) => left - right).map((time) => createEvent(time / 1000, "error", message));
}

const ui = setUpUi(
  {
    short: createErrors(1, "refused", [SHORT_ONSET, 50 * MINUTE, 10]),
    twice: createErrors(2, "expired", [OLD_ONSET, 2 * HOUR, 30], [LAST_ONSET, 2 * HOUR, 20]),
    calm: listTimes(createRandom(3), {
      start: 0,
      end: DAY,
      getRate: () => 0.2,
      maxLineCount: 6,
      burstShare: 0.02,
    }).map((time) => createEvent(time / 1000, "warn", "retrying")),
  },
  { since: WINDOW.since, until: getTime(14 * DAY) },
);

/** The factor of each label, and its time as an offset. */
async function listLabels() {
  await ui.waitForText("#coverage", "COMPLETE");
  await ui.page.locator("#histogram[aria-busy=false]").waitFor();
  return (await ui.page.locator(".rise-label").allTextContents()).map((text) => {
    const [, ratio, time] = /^rate rose ([\d.]+)× at (\S+ [\d:]+)/.exec(text);
    return { ratio: Number(ratio), offset: Date.parse(`${time}Z`) - Date.parse(WINDOW.since), text };
  });
}

const assertNear = ({ offset, text }, onset) => assert.ok(Math.abs(offset - onset) <= 5 * MINUTE, text);

test("calm hours with several lines for each failure have no mark", async () => {
  for (let hour = 1; hour < 13; hour++) {
    await ui.openQuery("retrying", { since: getTime(hour * HOUR), until: getTime((hour + 1) * HOUR) });
    assert.deepEqual(await listLabels(), []);
  }
});

test("two weeks have the time and the factor of a rise of 50 minutes, also on a phone", async (context) => {
  await ui.page.setViewportSize(PHONE);
  context.after(() => ui.page.setViewportSize(DESKTOP));
  await ui.openQuery("refused");
  const [label, ...others] = await listLabels();
  assertNear(label, SHORT_ONSET);
  assert.ok(label.ratio > 7 && label.ratio < 13 && label.text.endsWith("± 2 min"), label.text);
  assert.deepEqual(others, []);
  for (const selector of [".rise-label", "#histogram .axis > :last-child"]) {
    const { x, width } = await ui.page.locator(selector).boundingBox();
    assert.ok(x + width <= PHONE.width, selector);
  }
});

test("an old rise and the present one each have a label that zooms to it", async () => {
  for (const [index, onset] of [OLD_ONSET, LAST_ONSET].entries()) {
    await ui.openQuery("expired");
    assertNear((await listLabels())[index], onset);
    await ui.page.locator(".rise-label").nth(index).click();
    const [since, until] = ["since", "until"].map(
      (name) => Date.parse(ui.getParameter(name)) - Date.parse(WINDOW.since),
    );
    assert.ok(since < onset && onset < until && until - since < 5 * HOUR);
  }
});

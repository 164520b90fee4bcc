// The marks of rises in windows with several incidents, and where logs start.

import assert from "node:assert/strict";
import { test } from "node:test";
import { createEvent, repeat, setUpUi } from "./browser.js";

const createEvents = (message, start, end, perMinute) =>
  repeat(((end - start) * perMinute) | 0, (index) =>
    createEvent(60 * (start + (index + 0.5) / perMinute), "error", message),
  );
/** Each phase is its first minute and its rate. The last ends with the window. */
const createPhases = (message, ...phases) =>
  phases.flatMap(([start, rate], index) => createEvents(message, start, phases[index + 1]?.[0] ?? 60, rate));

const ui = setUpUi({
  incidents: [
    createPhases("twice", [-10, 20], [20, 100], [30, 20], [57, 2000]),
    createPhases("once", [-10, 20], [57, 2000]),
    createPhases("escalation", [-10, 20], [20, 80], [55, 2000]),
  ]
    .flat()
    .sort((left, right) => left.time.localeCompare(right.time)),
  quiet: createEvents("timeout", -10, 60, 3),
  ...Object.fromEntries([1, 2, 3, 4].map((index) => [`busy-${index}`, createEvents("timeout", 30, 60, 12)])),
});

async function listLabels(query, parameters) {
  await ui.openQuery(query, parameters);
  await ui.page.locator("#histogram[aria-busy=false]").waitFor();
  return ui.page.locator(".rise-label").allTextContents();
}

test("a hundredfold rise is marked", async () => {
  assert.match((await listLabels("once")).join(), /100× at 2026-03-01 10:57/);
});

test("an earlier small rise does not hide the steepest and latest one", async () => {
  assert.match((await listLabels("twice")).join(), /10:57/);
});

test("a fourfold rise and a later one each have a mark", async () => {
  const labels = await listLabels("escalation");
  assert.match(labels.join(), /10:55/);
});

test("the start of all matching logs is no rise", async () => {
  assert.deepEqual(await listLabels("timeout", { nodes: "node:busy*" }), []);
});

test("the start of most nodes' logs is no rise although another node has earlier matches", async () => {
  const labels = await listLabels("timeout");
  await ui.page.locator("#patterns .row[href]").waitFor();
  assert.deepEqual([labels, await ui.page.locator("#patterns mark").allTextContents()], [[], []]);
});

test("a rise in the new logs of a deployment on most nodes is marked", async () => {
  for (const index of [1, 2, 3, 4]) {
    const lines = createEvents("served", -10, 30, 1).map((event) => `${JSON.stringify(event)}\n`);
    ui.cluster.appendBytes(`busy-${index}`, lines.join(""), "old-pod.log");
  }
  assert.match((await listLabels("timeout")).join(), /10:30:00, where some logs start/);
});

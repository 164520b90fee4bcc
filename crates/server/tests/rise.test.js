// The mark of a rise is right or absent.

import assert from "node:assert/strict";
import { test } from "node:test";
import { findRises } from "../ui/rise.js";
import { countTimes, createRandom, DAY, getCycle, HOUR, listTimes, MINUTE } from "./rises.js";

/** The rises of a window, with their times. `step` is the one that the page uses for such a window. */
function findOnsets(seed, start, length, step, model) {
  const times = listTimes(createRandom(seed), { start, end: start + length, ...model });
  const rises = findRises(countTimes(times, start, start + length, step), step);
  return rises.map(({ index, ratio }) => ({ time: start + index * step, ratio }));
}

const pick = (values, seed, divisor = 1) => values[Math.floor(seed / divisor) % values.length];

for (const [name, length, step, chartCount] of [
  ["15 minutes", 15 * MINUTE, 10_000, 600],
  ["an hour", HOUR, 30_000, 1200],
  ["six hours", 6 * HOUR, MINUTE, 600],
  ["a day", DAY, MINUTE, 300],
  ["three days", 3 * DAY, MINUTE, 120],
  ["two weeks", 14 * DAY, 2 * MINUTE, 48],
]) {
  test(`at most 1% of calm charts of ${name} have a mark`, (context) => {
    const markedSeeds = Array.from({ length: chartCount }, (_, seed) => seed).filter((seed) => {
      const [rate, depth] = [pick([0.03, 0.3, 2, 10], seed), pick([1, 3, 10], seed, 4)];
      const model = {
        getRate: (time) => rate * getCycle(time, depth),
        maxLineCount: pick([3, 6], seed, 24),
        burstShare: pick([0, 0.02], seed, 12),
      };
      return findOnsets(seed, ((seed * 7) % 24) * HOUR, length, step, model).length > 0;
    });
    context.diagnostic(`${markedSeeds.length} of ${chartCount}`);
    assert.ok(markedSeeds.length <= chartCount / 100, `seeds ${markedSeeds}`);
  });
}

const isWeekend = (time) => Math.floor(time / DAY) % 7 >= 5;
const getWeeklyRate = (time) => getCycle(time, 3) * (isWeekend(time) ? 0.6 : 1);

for (const [name, length, step, onset, duration, factor, chartCount] of [
  ["from the middle of an hour", HOUR, 30_000, 30 * MINUTE + 7000, HOUR, 10, 100],
  ["in the last ten minutes of an hour", HOUR, 30_000, 50 * MINUTE, HOUR, 10, 100],
  ["for 50 minutes of two weeks", 14 * DAY, 2 * MINUTE, 9 * DAY + 611 * MINUTE, 50 * MINUTE, 10, 8],
  ["for the last ten minutes of twelve days", 12 * DAY, 2 * MINUTE, 12 * DAY - 10 * MINUTE, HOUR, 20, 8],
  ["for two hours of a weekend", 14 * DAY, 2 * MINUTE, 14 * DAY - 2 * HOUR, DAY, 8, 8],
  ["from the first day on", 14 * DAY, 2 * MINUTE, 14 * HOUR, 14 * DAY, 6, 8],
]) {
  test(`a rise ${name} is marked within five minutes of its start`, () => {
    for (let seed = 0; seed < chartCount; seed++) {
      const getRate = (time) =>
        (length > HOUR ? getWeeklyRate(time) : 1) * (time >= onset && time < onset + duration ? factor : 1);
      const rises = findOnsets(seed, 0, length, step, { getRate });
      const description = `seed ${seed}: ${JSON.stringify(rises)}, expected ${onset}`;
      assert.equal(rises.length, 1, description);
      assert.ok(Math.abs(rises[0].time - onset) <= 5 * MINUTE, description);
      assert.ok(rises[0].ratio > factor / 2 && rises[0].ratio < 2 * factor, description);
    }
  });
}

test("a window that starts just before a rise has its mark there, or none", () => {
  for (let seed = 0; seed < 200; seed++) {
    const getRate = (time) => (time < 90_000 ? 1 : 20);
    for (const { time } of findOnsets(seed, 0, HOUR, 30_000, { getRate }))
      assert.ok(time < 3 * MINUTE, `${seed}`);
  }
});

test("the start of each working day is no rise, and an incident on one is", () => {
  const onset = 9 * DAY + 13 * HOUR;
  const getRate = (time) =>
    (time % DAY >= 9 * HOUR && time % DAY < 17 * HOUR && !isWeekend(time) ? 4 : 0.3) *
    (time >= onset && time < onset + HOUR ? 10 : 1);
  for (let seed = 0; seed < 4; seed++) {
    assert.deepEqual(
      findOnsets(seed, 0, 14 * DAY, 2 * MINUTE, { getRate }).map(({ time }) => time),
      [onset],
    );
  }
});

// Each phase is its first minute and its factor.
for (const [name, minuteCount, step, phases] of [
  [
    "one that has ended",
    60,
    30_000,
    [
      [20, 5],
      [30, 1],
      [57, 100],
    ],
  ],
  [
    "one that lasts",
    60,
    30_000,
    [
      [20, 4],
      [55, 100],
    ],
  ],
  [
    "one of two hours before",
    360,
    MINUTE,
    [
      [200, 5],
      [230, 1],
      [310, 100],
    ],
  ],
  [
    "a steeper one",
    60,
    30_000,
    [
      [20, 100],
      [30, 1],
      [50, 10],
    ],
  ],
]) {
  test(`a rise after ${name} has its own time and factor, and leaves that one's`, () => {
    const getFactor = (time) => phases.findLast(([minute]) => minute * MINUTE <= time)?.[1] ?? 1;
    const expected = phases.filter(([, factor]) => factor > 1).map(([minute]) => minute * MINUTE);
    for (let seed = 0; seed < 20; seed++) {
      const rises = findOnsets(seed, 0, minuteCount * MINUTE, step, {
        getRate: (time) => 10 * getFactor(time),
      });
      const description = `seed ${seed}: ${JSON.stringify(rises)}`;
      assert.equal(rises.length, expected.length, description);
      for (const time of expected) {
        const { ratio } = rises.find((rise) => Math.abs(rise.time - time) <= 2 * MINUTE) ?? {};
        const factor = getFactor(time) / getFactor(time - 1);
        assert.ok(ratio > factor / 1.5 && ratio < 1.5 * factor, description);
      }
    }
  });
}

// Seeded counts of errors over time, with the dependence that real logs have.

export const [MINUTE, HOUR, DAY] = [60_000, 3_600_000, 86_400_000];

export function createRandom(seed) {
  let state = 1 + (((seed + 1) * 2_654_435_761) % 2_147_483_646);
  return () => {
    state = (state * 48_271) % 2_147_483_647;
    return state / 2_147_483_647;
  };
}

/** The factor of a daily cycle with the mean 1, whose peak at 14:00 is `depth` times its trough. */
export const getCycle = (time, depth) =>
  1 + ((depth - 1) / (depth + 1)) * Math.cos((2 * Math.PI * (time - 14 * HOUR)) / DAY);

/**
 * The times of the lines from `start` to `end`. `getRate` gives the failures per minute, each of which logs up to
 * `maxLineCount` lines within 2 s. A share of them is a burst of 10 to 100 retries within up to 20 s.
 */
export function listTimes(random, { start, end, getRate, maxLineCount = 3, burstShare = 0 }) {
  const times = [];
  const drawGap = () => -Math.log(random());
  let remaining = drawGap();
  const tick = 10_000;
  for (let time = start; time < end; time += tick) {
    const expectedCount = (getRate(time) * tick) / MINUTE;
    for (remaining -= expectedCount; remaining < 0; remaining += drawGap()) {
      const first = time + tick * random();
      const isBurst = random() < burstShare;
      const lineCount = isBurst ? 10 ** (1 + random()) : Math.ceil(maxLineCount * random());
      const duration = isBurst ? 20_000 * random() : 2000;
      for (let index = 0; index < lineCount; index++) times.push(first + duration * random());
    }
  }
  return times.filter((time) => time < end);
}

export function countTimes(times, start, end, step) {
  const counts = Array(Math.ceil((end - start) / step)).fill(0);
  for (const time of times) counts[Math.floor((time - start) / step)]++;
  return counts;
}

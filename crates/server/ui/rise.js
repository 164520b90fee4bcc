// Finds where the rate of a series of counts rose.

const MIN_BASELINE_BUCKET_COUNT = 3;
const MIN_RATE_RATIO = 2;
/** Chance exceeds this in fewer than 1 of 100 constant Poisson series of 150 buckets. */
const MIN_LOG_LIKELIHOOD_RATIO = 12;
/** Bursty logs vary more than a Poisson process, so a rise must also exceed the baseline's own deviation. */
const MIN_DEVIATION_COUNT = 3;

/**
 * The first bucket of the range whose rate most significantly exceeds that of the other buckets, and the ratio of its
 * rate to the earlier one. `undefined` if no range does.
 * @param {number[]} counts Of buckets of equal width.
 * @returns {{index: number, ratio: number} | undefined}
 */
export function findRise(counts) {
  const sums = [0];
  for (const [index, count] of counts.entries()) sums.push(sums[index] + count);
  const total = sums[counts.length];
  const getLikelihood = (/** @type {number} */ sum, /** @type {number} */ length) =>
    sum > 0 ? sum * Math.log(sum / length) : 0;
  let [rise, maxScore] = [/** @type {ReturnType<typeof findRise>} */ (undefined), MIN_LOG_LIKELIHOOD_RATIO];
  for (let start = MIN_BASELINE_BUCKET_COUNT; start < counts.length; start++) {
    const baseline = sums[start] / start;
    const variance = counts.slice(0, start).reduce((sum, count) => sum + (count - baseline) ** 2, 0) / start;
    const minRate = Math.max(MIN_RATE_RATIO * baseline, baseline + MIN_DEVIATION_COUNT * Math.sqrt(variance));
    for (let end = start + 1; end <= counts.length; end++) {
      const [sum, length] = [sums[end] - sums[start], end - start];
      if (sum / length <= Math.max(minRate, total / counts.length)) continue;
      const score =
        getLikelihood(sum, length) +
        getLikelihood(total - sum, counts.length - length) -
        getLikelihood(total, counts.length);
      if (score > maxScore) [rise, maxScore] = [{ index: start, ratio: sum / length / baseline }, score];
    }
  }
  return rise;
}

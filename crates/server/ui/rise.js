// Finds where the rate of a series of counts rose.
//
// Log lines are not independent: one failure logs several, and a burst of retries logs hundreds. So the evidence for a
// rise is the number of buckets above a threshold, whatever their height. journal/design/rise-mark.md has the trials.

/**
 * @typedef {object} Rise
 * @property {number} index Its first bucket.
 * @property {number} end The bucket after its last.
 * @property {number} ratio Of its rate to the earlier one.
 */
/** @typedef {{index: number, end: number, baselineStart: number}} Range With its baseline, which ends at `index`. */

const [HOUR, DAY] = [3_600_000, 86_400_000];
const MIN_BUCKET_COUNT = 3;
/** Each tested length of a range is this much above the previous one. */
const LENGTH_FACTOR = 1.3;
const MIN_BASELINE_MILLISECONDS = 2 * HOUR;
const MIN_BASELINE_BUCKET_COUNT = 30;
const MAX_SHORT_MILLISECONDS = HOUR;
/** A range of up to this length also takes its evidence from a wider baseline, or from all other buckets. */
const MAX_SPIKE_BUCKET_COUNT = 6;
const WIDE_BASELINE_MILLISECONDS = 12 * HOUR;
const MIN_RATE_RATIO = 2;
/** The logarithm of the rate changes at most this much in an hour if a day's peak is ten times its trough. */
const MAX_HOURLY_DRIFT = 0.4;
/** The most that a cycle is taken to explain, with and without other days that show it. */
const [MAX_DRIFT_RATIO, MAX_UNKNOWN_DRIFT_RATIO] = [6, 25];
const BASELINE_DEVIATION_COUNT = 2.5;
/** Divided by the number of buckets, it is the probability by chance that a range must stay below. */
const MAX_PROBABILITY = 0.001;
/** The same against the baseline alone, for a range that has its evidence from further buckets. */
const MAX_BASELINE_PROBABILITY = 0.003;
/** A burst also fills the buckets of this time after its first, or the next one. */
const BURST_MILLISECONDS = 30_000;
const MAX_BURST_BUCKET_COUNT = 3;
/** Up to this share of the buckets with events may be bursts. */
const CAPPED_SHARE = 0.1;
/** A rise at the same time on this share of the other days is their cycle. */
const MIN_RECURRING_SHARE = 0.4;
/** A baseline with fewer events is too noisy for the ratio, so all earlier buckets replace it. */
const MIN_BASELINE_EVENT_COUNT = 10;

/**
 * Returns a function that sums the `values` from `start` to before `end`.
 * @param {number[]} values
 */
function createRangeSum(values) {
  const sums = new Float64Array(values.length + 1);
  for (const [index, value] of values.entries()) sums[index + 1] = sums[index] + value;
  return (/** @type {number} */ start, /** @type {number} */ end) => sums[end] - sums[start];
}

class Series {
  /**
   * @param {number[]} counts
   * @param {number} step
   */
  constructor(counts, step) {
    this.counts = counts;
    this.step = step;
    this.sumCounts = createRangeSum(counts);
    this.sumLogarithms = createRangeSum(counts.map((_, index) => Math.log(index + 1)));
    this.burstLength = Math.min(MAX_BURST_BUCKET_COUNT, Math.ceil(BURST_MILLISECONDS / step));
    /** Each with the number of buckets in a range that reach it. */
    this.thresholds = [];
    const maxCount = counts.reduce((max, count) => Math.max(max, count), 0);
    for (let value = 1; value <= maxCount; value = Math.ceil(value * LENGTH_FACTOR)) {
      this.thresholds.push({
        value,
        countHigh: createRangeSum(counts.map((count) => Number(count >= value))),
      });
    }
  }

  /**
   * @param {number} start
   * @param {number} end
   */
  getMean(start, end) {
    return this.sumCounts(start, end) / (end - start);
  }

  /**
   * The rate that `range` must exceed. The further it is from its baseline, the more a daily cycle explains.
   * @param {Range} range
   */
  getMinRate({ index, end, baselineStart }) {
    const hours = ((end - baselineStart) * this.step) / 2 / HOUR;
    const maxRatio = this.counts.length * this.step > 2 * DAY ? MAX_DRIFT_RATIO : MAX_UNKNOWN_DRIFT_RATIO;
    const ratio = Math.min(maxRatio, MIN_RATE_RATIO * Math.exp(MAX_HOURLY_DRIFT * hours));
    const sum = this.sumCounts(baselineStart, index);
    // A baseline with few events may be low by chance.
    return (
      (ratio * (sum + BASELINE_DEVIATION_COUNT * Math.sqrt(sum + MIN_BASELINE_EVENT_COUNT))) /
      (index - baselineStart)
    );
  }

  /**
   * The negative logarithm of the probability that a random order puts so many high buckets in a range.
   * @param {number} highCount
   * @param {number} length
   * @param {number} otherHighCount
   * @param {number} otherLength
   */
  measureEvidence(highCount, length, otherHighCount, otherLength) {
    const [high, all] = [highCount - this.burstLength, length - this.burstLength];
    if (high <= 0 || high * otherLength <= otherHighCount * all) return 0;
    const logBinomial = (/** @type {number} */ total, /** @type {number} */ part) =>
      this.sumLogarithms(total - part, total) - this.sumLogarithms(0, part);
    return (
      logBinomial(all + otherLength, high + otherHighCount) -
      logBinomial(all, high) -
      logBinomial(otherLength, otherHighCount)
    );
  }

  /**
   * The evidence of `range` at its best threshold.
   * @param {Range} range
   */
  scoreRange({ index, end, baselineStart }) {
    const [length, bucketCount] = [end - index, this.counts.length];
    const minValue = MIN_RATE_RATIO * this.getMean(baselineStart, index);
    const wideStart = Math.max(0, index - Math.round(WIDE_BASELINE_MILLISECONDS / this.step));
    let [score, ceiling] = [0, Infinity];
    for (const { value, countHigh } of this.thresholds) {
      const highCount = countHigh(index, end);
      if (highCount <= this.burstLength) break;
      const otherHighCount = countHigh(0, bucketCount) - highCount;
      if (otherHighCount === 0) ceiling = Math.min(ceiling, Math.max(value, MIN_BASELINE_EVENT_COUNT));
      if (value < minValue) continue;
      const near = this.measureEvidence(
        highCount,
        length,
        countHigh(baselineStart, index),
        index - baselineStart,
      );
      if (near < -Math.log(MAX_BASELINE_PROBABILITY)) continue;
      // In a long range, the height of the daily cycle alone would be such evidence.
      const isComparable =
        length <= MAX_SPIKE_BUCKET_COUNT || bucketCount * this.step <= MIN_BASELINE_MILLISECONDS;
      const far = Math.max(
        this.measureEvidence(highCount, length, countHigh(wideStart, index), index - wideStart),
        this.measureEvidence(highCount, length, otherHighCount, bucketCount - length),
      );
      // Above all other buckets, twice the height is taken to be half as likely.
      const excess = (highCount - this.burstLength) * Math.log(Math.max(1, value / ceiling));
      score = Math.max(score, Math.max(near, isComparable ? far : 0) + excess);
    }
    return score;
  }

  /**
   * The evidence of `range`, or 0 if chance or a daily cycle explains it.
   * @param {Range} range
   */
  testRange(range) {
    if (this.getMean(range.index, range.end) <= this.getMinRate(range)) return 0;
    const score = this.scoreRange(range);
    return score > Math.log(this.counts.length / MAX_PROBABILITY) ? score : 0;
  }

  /**
   * The ranges that exceed their baselines beyond chance. The short ones, which locate an onset best, come first.
   * @param {number} start If it is not 0, only the ranges whose baselines it shortens are listed.
   */
  listCandidates(start) {
    const bucketCount = this.counts.length;
    const minBaselineLength = Math.max(
      MIN_BASELINE_BUCKET_COUNT,
      Math.round(MIN_BASELINE_MILLISECONDS / this.step),
    );
    const candidates = [];
    const lastIndex = Math.min(bucketCount - MIN_BUCKET_COUNT, start ? start + minBaselineLength : Infinity);
    for (let index = start + MIN_BUCKET_COUNT; index <= lastIndex; index++) {
      for (
        let length = MIN_BUCKET_COUNT, end = 0;
        end < bucketCount;
        length = Math.ceil(length * LENGTH_FACTOR)
      ) {
        end = Math.min(bucketCount, index + length);
        const range = {
          index,
          end,
          baselineStart: Math.max(start, index - Math.max(minBaselineLength, length)),
        };
        const score = this.testRange(range);
        if (score > 0) candidates.push({ ...range, score });
      }
    }
    const getScale = (/** @type {Range} */ { index, end }) =>
      Number((end - index) * this.step > MAX_SHORT_MILLISECONDS);
    return candidates.sort((left, right) => getScale(left) - getScale(right) || right.score - left.score);
  }

  /**
   * The mean of `range` without its highest buckets, which may be bursts.
   * @param {Range} range
   */
  getCappedMean({ index, end }) {
    const counts = this.counts.slice(index, end).sort((left, right) => right - left);
    const cappedCount = this.burstLength + 1 + Math.floor(CAPPED_SHARE * counts.filter(Boolean).length);
    const cap = counts[Math.min(counts.length - 1, cappedCount)];
    return counts.reduce((sum, count) => sum + Math.min(count, cap), 0) / counts.length;
  }

  /**
   * Whether other days have a similar rise at the same time.
   * @param {Range} range
   * @param {number} rate
   */
  isRecurring({ index, end, baselineStart }, rate) {
    const dayLength = DAY / this.step;
    if (!Number.isInteger(dayLength) || end - index >= dayLength) return false;
    let [dayCount, recurringCount] = [0, 0];
    for (let start = index % dayLength; start + end - index <= this.counts.length; start += dayLength) {
      if (start === index || start < MIN_BUCKET_COUNT) continue;
      const otherRate = this.getMean(start, start + end - index);
      const baseline = this.getMean(Math.max(0, start - (index - baselineStart)), start);
      dayCount++;
      if (MIN_RATE_RATIO * otherRate >= rate && otherRate > MIN_RATE_RATIO * baseline) recurringCount++;
    }
    return recurringCount > 0 && recurringCount >= MIN_RECURRING_SHARE * dayCount;
  }

  /**
   * Moves both ends of `range` to where a change between its baseline's rate and `rate` is most likely.
   * @param {Range} range
   * @param {number} rate
   * @param {number} limitIndex Where the next rise begins.
   * @returns {Rise}
   */
  fitRise(range, rate, limitIndex = this.counts.length) {
    const getBaseline = (/** @type {number} */ index) => {
      const start = Math.max(0, index - (range.index - range.baselineStart));
      return this.getMean(this.sumCounts(start, index) < MIN_BASELINE_EVENT_COUNT ? 0 : start, index);
    };
    const baseline = Math.min(rate / MIN_RATE_RATIO, Math.max(getBaseline(range.index), rate / 100));
    // A bucket with this count is as likely at either rate.
    const neutralCount = (rate - baseline) / Math.log(rate / baseline);
    const cap = Math.max(rate, MIN_BUCKET_COUNT);
    const findLimit = (
      /** @type {number} */ first,
      /** @type {number} */ limit,
      /** @type {number} */ direction,
    ) => {
      let [sum, maxSum, bestIndex] = [0, -Infinity, first];
      for (let index = first; index !== limit; index += direction) {
        sum += Math.min(this.counts[index], cap) - neutralCount;
        if (sum > maxSum) [maxSum, bestIndex] = [sum, index];
      }
      return bestIndex;
    };
    const index = findLimit(Math.min(range.end, limitIndex) - 1, range.baselineStart, -1);
    const end = findLimit(index, limitIndex, 1) + 1;
    // The later part of a lasting rise is in another phase of the daily cycle than the baseline.
    const ratioEnd = Math.min(
      end,
      index + Math.max(range.end - range.index, range.index - range.baselineStart),
    );
    return { index, end, ratio: this.getMean(index, ratioEnd) / getBaseline(index) };
  }
}

/**
 * The ranges in which the rate is far above the preceding one, the steepest first.
 * @param {number[]} counts
 * @param {number} step The width of a bucket in milliseconds.
 */
export function findRises(counts, step) {
  const series = new Series(counts, step);
  /** The rises, and those that recur. @type {{index: number, end: number, range: Range, rate?: number}[]} */
  const onsets = [];
  const candidates = series.listCandidates(0);
  for (const range of candidates) {
    const earlier = onsets.filter(({ index }) => range.baselineStart <= index && index < range.end);
    if (earlier.length > 0) {
      // A further rise must exceed the rate since the last one.
      range.baselineStart = Math.max(...earlier.map(({ index }) => index));
      if (range.baselineStart + MIN_BUCKET_COUNT > range.index || series.testRange(range) === 0) continue;
    }
    const rate = series.getCappedMean(range);
    if (rate <= series.getMinRate(range)) continue;
    if (series.isRecurring(range, rate)) {
      onsets.push({ ...range, range });
      continue;
    }
    const { index, end } = series.fitRise(range, rate);
    if (onsets.some((onset) => onset.index === index)) continue;
    onsets.push({ index, end, range, rate });
    // This rise may have hidden a smaller one, as a part of its baseline.
    candidates.push(...series.listCandidates(end));
  }
  onsets.sort((left, right) => left.index - right.index);
  /** @type {Rise[]} */
  const rises = [];
  for (const [position, { index, range, rate }] of onsets.entries()) {
    if (rate === undefined) continue;
    const previousEnd = rises.at(-1)?.end ?? 0;
    if (previousEnd + MIN_BUCKET_COUNT <= Math.min(index, range.index))
      range.baselineStart = Math.max(range.baselineStart, previousEnd);
    const rise = series.fitRise(range, rate, onsets[position + 1]?.index);
    if (rise.ratio >= MIN_RATE_RATIO) rises.push(rise);
  }
  return rises.sort((left, right) => right.ratio - left.ratio || left.index - right.index);
}

/**
 * The steepest of `findRises`.
 * @param {number[]} counts
 * @returns {Rise | undefined}
 */
export function findRise(counts, step = BURST_MILLISECONDS) {
  return findRises(counts, step)[0];
}

# The mark of a rise

**Problem.** The first mark was the range with the highest Poisson likelihood ratio. A failure logs several lines and a burst of retries a hundred, so 16 of 69 calm
hours had a mark (1661). It searched only the 150 bars, so two weeks had a resolution of six hours (1662).

**Choice.** A range is a rise if all of these hold:

| Test | Against |
| --- | --- |
| More of its buckets reach some threshold than a random order would give, with a probability under 0.001 divided by the number of buckets. The first high bucket does not count | Clusters and bursts, whatever their size |
| Its rate without the highest buckets is twice that of the preceding two hours, times what a daily cycle of 10:1 explains over that distance | A smooth cycle |
| Fewer than 40% of the other days rise at that time | The start of a working day |

The page counts again in buckets of at least a minute, up to 11,000. Ranges of up to an hour are taken first, and both ends are then fitted.

The calm charts of `rise.test.js` have 0.03 to 10 failures a minute of up to 3 or 6 lines each, cycles of up to 10:1, and in half of them 2% bursts of 10 to 100 lines.
One day is the hardest window, since it has the cycle but no other day. Each row adds to the previous one:

| Version | Marked calm days |
| --- | --- |
| Ranks against all other buckets, and the ratio | 17 of 300 |
| An upper bound on the baseline's rate; all other buckets only for ranges of up to an hour | 8 of 300 |
| The highest tenth of the buckets capped | 4 of 300 |
| A wider baseline for spikes, and a drift of at most 7 instead of 6 | 20 of 1,200 |
| A drift of up to 25 without other days, and stricter evidence from the baseline | 15 of 1,200 |
| All other buckets only for spikes of up to six buckets | 11 of 1,200 |
| An empty baseline counts as 8 lines | 5 of 1,200 |

The test's other windows have none: 0 of 600 of 15 minutes, 1,200 hours, 600 of six hours, 120 of three days and 48 of two weeks. These are the charts that the constants were tuned on.

Wrong guesses:

- The most certain range would have the best onset. It was often hours long, and put a step ten minutes early at half its factor.
- The false marks of a day came from too low a limit on the drift. Most came from a night without any line.
- A drift of 0.5 an hour instead of 0.4 removed one false mark, and lost an eightfold rise.

**Limits.** A rise of under three buckets is not marked, since it may be a burst. Twenty times the rate for the last ten minutes of two weeks was missed in 2 of 40 charts
when that was a weekend's night, whose raised rate is that of a weekday's bursts.

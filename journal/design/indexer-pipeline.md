# Builds and merges side by side

**Problem.** A backfill of realistic logs ran at 52 MB/s per core, against a target of 200. A pass of the indexer listed all files, built one
slice per thread, and then merged while the other threads waited. Builds also took their memory outside the pool.

**Decision.** A pass starts tasks for 1 to 5 s. Builds, merges, upgrades and checkpoints are tasks of one scheduler, so each free thread takes the next.
Short files that are 90 minutes older than the newest share segments with their own stream and day, whose templates they have.
A build reserves from `Purpose::IndexBuild`, which may take 60% of `query_memory`: by default, 4 full builds or 6 outlines.

## Figures

Builds without LTO. The earlier and the later agent ran at the same time, on 8 cores each of a loaded machine, twice. CPU time includes the status polls.
The later one also has the [cheaper rows](indexer-instructions.md), and a change of the segment format that adds work.

| Logs | Before | After |
| --- | --- | --- |
| Two full-size hours, 3.8 GB | 27.3 to 27.9 s, 59 MB/s per core | 19.0 to 20.0 s, 71 MB/s per core |
| A week thinned by 100: 3.2 GB in 3,696 files | 34.0 to 36.5 s, 33 to 34 MB/s per core | 19.9 to 20.0 s, 46 MB/s per core |

The peak memory on the week was 217 MB in both. The pipeline alone, in single runs at a lower load, gave 66 to 84 MB/s per core on the two hours,
and 43 to 66 on the week, whose index shrank from 6.96% to 6.54%. So the load changes a figure as much as this work did. **The target is missed.**

Live indexing took 1.11% of a core, scaled to 40 GB a day, in one run under `perf` on the loaded machine. The target of 1% is missed too.
Of that, 53% builds the tails, 21% builds them again as larger segments, and 8% is page faults and the allocator's purges.

## Costs and rejected options

- A backfill now ends with more segments: 6 or 7 instead of 2 for the two hours, and 8 or 9 instead of 7 for the week. About three of them have under 1 MB of log,
  and the first tier merges only from 8 segments on. A builder could finish its slice when under 1 MB is left. The cost to queries was not measured.
- Larger builds gave no measurable gain per core, and a build's peak memory is its limit plus 12 MB.
- The parser's sample of each file was expected to cost 10%. It is 2 to 4% of the thinned week's backfill, and was left.

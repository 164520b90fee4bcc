# The instructions of a build, and what 200 MB/s would take

**Problem.** On realistic logs, a backfill should do 200 MB/s per core. A node with one busy core and 7 GB without an index should give 95% of an incident's final answers within 30 s.

**Decision.** Keep the design, and remove the work that profiles show. It gained 2 to 6% for full builds and 3 to 15% for outlines. Neither target follows from it.

## Method

Wall and CPU times varied more than any one step gained. What worked was to run both binaries at the same time on one CPU, and to count instructions with callgrind.

## Steps

- The table of field names dropped all IDs after 1,024 names, so a log with many names never had its layouts cached. It now keeps the first 512.
- Tokens are deduplicated without a branch, a field with unique values bypasses the cache of effects, and learning reuses the word counts.
- For outlines: a test for ASCII before the UTF-8 check, a hash for the pattern's slot, a fast path for a header's time, and the time's layout in the skeleton.

## Limits

| Instructions per byte of log | JSON | Text | Docker |
| --- | --- | --- | --- |
| Outline | 12.5 | 22.2 | 22.5 |
| Full build | 46 | 55 | Not measured |

Inflation adds about 8, and merges about 7; both are estimates. 200 MB/s allows about 45 in all. No function has over 9% of a backfill's profile,
so that takes an index with less in it, not a faster loop.

A final answer about a node without an index needs every byte of the window. A fleet machine inflates about 450 MB/s, and the agent had 37% of its core.
Inflation alone then takes about 32 s of the 42 s that the target allows, and it is 27% of an outline's cost. Checkpoints are 13 to 17%, and the rest is parsing and collecting.
Before this work, 161 of 500 final answers were in time on 100 machines, and 319 of 500 on 499. This entry has no figure for afterwards.

## Rejected

| Option | Result |
| --- | --- |
| Compress checkpoints at zstd levels 1 to 3 | Saves 6% of an outline, but three archives had 245, 277 and 455 checkpoints instead of 267, 310 and 497, which slows each later read |
| Outlines without the parser | No sound way was found: which ID and time a line has is the parser's decision |
| Keep files' time bounds outside the index | Would skip only 25% of the incident's bytes. Not built |
| Pause low-priority scans while a query waits for outlines | At most 15%, since they take 12% of the core. Not built |

A wrong guess: the 2 GB that a query read on the fleet looked like separate scans of the same unindexed bytes. It was the check of young live files after a rotation.

# Outlines: a node without an index on a busy host

**Problem.** Two one-core hosts that are 60% busy restart without an index, under two flagships a second and eight regex scans. A final answer needs
the window, an hour of margin, and another hour for linked IDs: 4 to 5 GB, partly gzip. With a third of a core for 60 s, that takes 250 MB/s, inflation included.
A full build of wide events ran at 60 to 90 MB/s, and of access logs at 20 to 30.

**Rehearsal.** A gateway with 4.9 GB in three hours, on one core beside a 60% load, with 60 queries in 30 s. The core shared its sibling with compilers and
inflated at 480 MB/s instead of 1,100, and the build had no LTO. No run finished within the timeout, so the table has the progress after 90 s.

| Step, in order | Indexed | The indexer's share of the agent's CPU |
| --- | --- | --- |
| Outlines for the margin and for files without IDs | 0.7 GB | not taken |
| Waiting queries read nothing; the indexer has its own priority | 3.0 GB | not taken |
| Outlines for files whose service the steps rule out; a direct parser for the combined format | 3.6 GB | 60% |
| A pattern waits for window and margin at once; polls of old calls are rarer | 4.5 GB | 72% |

## What an outline has

Only positions, times, levels, services and IDs. All other values are one anonymous template whose words are unknown, so queries needed no change.
It runs at about the speed of the parser and the read. A full segment replaces it when no query waits, one build per pass, so that live files are not held up.

| Option | Outcome |
| --- | --- |
| Message templates in the outline, so that it decides `retrying` | Not built. A bare word matches any value, so one unknown field makes every row unknown |
| The letter words of all other fields in the word directory | Not built. The directory does not say which field has a word: `checkout` is in every host name, so `"checkout failed"` would read every block |
| Always index the last hour in full | Built first. It cost most of the budget on nodes whose service no step names |
| Guess from the file's first service whether a step can match (chosen) | A wrong guess only makes queries search the log until the upgrade |
| Outlines for live tails | Not built. A payment node would search up to 16 MB for each flagship |

## Wrong guesses

- I took indexing speed for the bottleneck. The indexer got 2% to 5% of the core: after each slice, each waiting query sampled all unread files for
  frame boundaries, only to list their kinds of IDs. It also scanned slices of up to 32 MiB itself, and woke every 15 ms.
- Slices let a slow node join early, but each makes a revision. Its link and fetch rounds took as much CPU as the indexer had, and then waited for the margin anyway.
  The price of waiting at once: at a timeout the node has no range at all. So it applies only below 6 GiB.

## Not solved

A host of a service that the steps name needs its window in full. At 100 MB/s and a third of a core, an hour takes 50 s before the margin starts.

# Which of resumption's checks can go

**Problem.** Five checks decide whether a resumed result is whole. A design review proposed one rule instead: hold a result of up to 10,000 rows and run it again after a failover,
and let a node reopen the saved bounds of a larger one, or else be a gap.

**The rule is less strict than the promises.** Bounds fix bytes, not times. A node that has lost its write times dates an undated line anew, inside unchanged bounds, and the line then crosses the cursor.
The rule would return it twice, or skip it as `complete`. A node that was killed before it had saved its bounds would also be `partial` for unchanged logs, which
`restarted_node_without_bounds_completes_an_export_of_unchanged_logs` forbids.

**No check is redundant.** Each was switched off alone, and 46 end-to-end tests of `resumption` were run once.

| Without | Tests that fail | What only it knows |
| --- | --- | --- |
| Bounds on disk | 8 | Where the first snapshot ended, and its paths |
| Lists in memory | 8 | Which files had matches and their times, so that a gap names its path and costs no context outside it |
| File lengths on the client | 4, without an expected failure that passes | That an undated line has moved ahead of the cursor, or an edit has renumbered ties |
| Returned offsets on the client | 1 | That an undated line has moved behind the cursor |
| The search for a digest's subset | 0 | See below |

One of the four for lengths is a test of traces, which do not use them. Its cause is unknown.

I expected the subset search to go. But a restarted node knows some files' times better or worse than before, so the first files need not be those inside the window now, and unchanged logs would
get a `gone` gap. It lacked a test, and now has `files_of_a_digest_are_found_among_others_in_any_order`.

**Considered.** Saving the lists beside the bounds would delete their cache, about 30 lines. It costs a write for each slice of each export, and a full disk, which is common in an incident, would lose both at once.

**Bug 1306 stays open.** Without bounds, an event that has grown into a match looks like an undated one that has moved. Allowing one more match in a file with its own timestamps would hide a line that a changed time zone has moved.

## Shared files

The review also proposed to delete the detector in gossip, and to report files only on network mounts or where two nodes have one kernel. Both stay. This is from reading, not measured.

- Gossip makes a node *known to share* before any query. Only then is a file that one node has as a log and the other as its archive recognised at any age. Without it that takes a common file in the same query,
  or a first listing within 62 s of the query's start, which a longer NFS attribute cache or a wrong clock defeats. The lines would count twice, as `complete`. Agents of 0.3.0 also learn it only from their peers' pongs.
- A node cannot know whether another has its kernel before the first round has told the coordinator. Agents in containers on one host would need a further round for every query, to save 16 bytes for each file.

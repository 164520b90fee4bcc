# Bug 2441: a compaction on a slow disk stopped live indexing

- **Found by** the incident workload on 128 machines, and a model that read the records of the host with 20 disk operations a second.
- **Symptom.** No final answer of 260 was right within 30 s. That host's indexer finished one pass in about three minutes. From 68 s on, when its live log had grown by 32 MiB,
  each count waited for the indexer until its timeout, without any CPU time or disk wait.
- **Cause.** A pass ends only with its compactions. Building eight tails again reads 16 MB of log in about 70 requests, and after a loss of the page cache each waits behind the reads of all queries.
  Each read counts as progress, so no query gave up waiting. The host's own log was not kept: this cause is inferred from its call records, and reproduced on one machine.
- **Fix.** Outside a backfill, a merge starts only when its input segments have been read, in steps of 0.5 s of disk wait with a pass between them. A rebuild that has waited for 0.5 s gives way to a merge.
- **Test.** `storage/slow_disk_stops_live_indexing.py`, which failed without the fix. It judges a duration, so CI only prints its outcome.
  With 0.7 reads a second and two counts a second, the earlier build answered 1 of 12 sampled counts after 87 s, and the later one all. In both, the first minute or more goes to the counts' own cold reads.
- **Cost.** One more copy of a merge's inputs from the page cache. On a slow disk, a segment keeps the templates of its tails.
- **Left.** Purges, splits, shared directories and the `fsync` of a large output still hold up a pass. Slow writes were not simulated.

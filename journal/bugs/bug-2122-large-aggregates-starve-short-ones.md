# One user's large `stats` keep other users' short queries from starting

- **Found by** the second independent test of the limits, run by a model.
- **Symptom.** Beside eight rankings of 500,000 groups, a `stats` of 0.1 s reached its timeout of 5 s.
- **Cause.** The waiters for a scan's memory were served in the order of arrival, and no request overtook one even if it fitted. Each holder kept the memory for its whole window (2121).
- **Fix.** A query with under 100 ms of CPU time on the node comes before the others, and takes the memory at once if that fits. The others still take turns.
- **Cost.** A huge aggregate waits for as long as the large aggregates of two short queries overlap.
- **Test.** `short_work_overtakes_the_waiting_aggregates_of_long_works` in crates/memory, and `limits/large_aggregates_starve_short_ones.py` in tests/reproductions.

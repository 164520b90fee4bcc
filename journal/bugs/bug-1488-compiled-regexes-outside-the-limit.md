# Compiled regexes are outside the memory limit

- **Found by** the independent test of the limits, run by a model.
- **Symptom.** 24 searches with 16 regexes such as `x1\w{64}` took every agent past 900 MB. One with `--share` made an idle node `stalled`.
- **Cause.** Each session compiled its regexes on a network thread when it parsed the query, and kept them until its end.
- **Fix.** Parsing only estimates a regex's size. A store call reserves that, compiles at the first use, and frees the programs once another query waits. The regexes of a query and of all its options have one limit of 64 MiB. journal/design/memory-pool.md has the options.
- **Cost.** A query with over 1 MiB of regexes compiles them again after 500 ms without a store call, or if it has given way. One whose options take it past 64 MiB is rejected.
- **Test.** The workload `regexes` of crates/insitu/tests/memory_bounds, and `limits/regexes_exhaust_memory_on_every_node.py` of tests/reproductions.

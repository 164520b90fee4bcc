# 1660. An edge of the graph opened far more traces than it counted

**Found by** the independent test of the web UI's charts, groups and graph, run by a model.

**How it showed.** On the `real-stack` sample, an edge of 48 calls opened 12,236 traces.

**Cause.** The graph counts the tree that the timelines show. The link wrote `>`, which matches every call that the logs do not rule out.

**Fix.** The link writes `~>`. On `real-stack` and `train-ticket`, the edges of the find now open 48, 23, 194, 1 and 1 traces.

Three differences remain, of which the last two are the open bug 1660a. The table counts calls, and a trace may have several. A call that straddles the window's end counts by other events than its link tests. A p99 also opens the calls whose duration is in doubt, as `possible` matches after the slowest: 3,467 of 15,578 for `access → checkout`. An edge filter on outlines would end the last two, but would read the spans of all traces, where `~>` reads only those with both services.

**Cost.** None.

**Test.** `crates/server/tests/clicks.test.js`.

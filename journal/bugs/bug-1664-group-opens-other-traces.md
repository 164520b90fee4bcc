# 1664. A group of traces opened or excluded nearly all traces (also 1440)

**Found by** the independent test of the web UI's charts, groups and graph, run by a model.

**How it showed.** By `service`, a group of 112 opened 847 traces, and its exclusion left 7 instead of 354.

**Cause.** A trace's group is the value of one event, but a step tests every event. The page tried five patterns, and opened the nearest if none had the group's count.

**Fix.** A request has filters on groups (`Options::group_filters`, the hidden flag `--group`). Owners test them on each candidate's outline with the function that gives the group, so the count, the bars, the other panels and the export all apply them. A filter names the number of steps that decide it, so that a step that is added to narrow the result moves no trace. The page still prefers a pattern that it has found to be exact.

Not chosen: a filter in the join, whose tuples carry one field, so that an open group could not be counted by another field; and counting each trace in every group whose value it has, which would differ from `insitu traces --by`.

**Cost.** Such a query reads the spans of all matches, like `--value duration`, and is `truncated` past `limits.max_span_traces`. It needs feature level 4, so agents of 0.4.0 are `missing` from it.

**Test.** `crates/server/tests/clicks.test.js`.

# Fixes that are not merged

None has passed the whole CI or an independent test. Apply each with `git apply -3`, and delete it once it is merged.

| Patch | Bugs | Before merging |
| --- | --- | --- |
| `2-rotation.patch` | 301 to 305, 309, 313, 314, 317, 323; parts of 306 and 809 | Clippy fails in `copies.rs`. `interrupted_or_cancelled_export_is_truncated` failed once. Its tests were not run on the old code. Copies and IDs can cross access groups. An attempt at 315 failed: 6 of 2,213 results still lacked a line |
| `3-joins.patch` | 104, 108, 122, 501, 503, 506, 509; parts of 502 and 510 | `node_that_sheds_a_query_is_named` failed once under load. The controls were not run. 503 and 510 lack a test that was seen to fail. `--by` with 16 steps becomes an error, which needs an upgrade step |

`finds` has the scripts of the independent tests of the clients (901 to 914) and of operations (916 to 921), each run by a model.

# Fixes that are not merged

None has passed the whole CI or an independent test. Apply each with `git apply -3`, and delete it once it is merged.

| Patch | Bugs | Before merging |
| --- | --- | --- |
| `3-joins.patch` | 104, 108, 122, 501, 503, 506, 509; parts of 502 and 510 | `node_that_sheds_a_query_is_named` failed once under load. The controls were not run. 503 and 510 lack a test that was seen to fail. `--by` with 16 steps becomes an error, which needs an upgrade step |

`finds` has the scripts of the independent tests of the clients (901 to 914) and of operations (916 to 921), each run by a model.

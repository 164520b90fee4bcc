# Bug 1495: on a node with 19,990 files, each query takes 15 to 45 MB outside the pool

- **Found by** the independent test of limits, run by a model.
- **Symptom.** With 24 concurrent queries, the agent went from 315 MB to between 664 and 826 MB, and to 1,483 MB after other queries. The same lines in 200 files took 192 MB.
- **Cause.** Each query has its own snapshot, plans and reports for each file: 1 KiB for each file and query, in over 20 places.
- **Status.** Open. The memory was profiled with [bug 1425](bug-1425-context-searches-exceed-memory.md), but not reduced: such an agent had 860 MB under 24 queries. See [memory-pool.md](../design/memory-pool.md).
- **Test.** `limits/concurrent_queries_of_many_files_exhaust_memory.py` is expected to fail.

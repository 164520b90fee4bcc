# Bug 507: `-C 1000` over 1,000 logs took the coordinator to 1.3 GB

**Found by** the independent stress test, run by a model.

**Cause.** The merger kept every context line that is older than the last match.

**Fix.** It keeps 32 MiB of them, and only the keys of the others, which it reads again in pages. The keys take 56 bytes each from the memory for joins. Without that memory the result is `truncated`.

**Test.** `context_lines::context_of_many_simultaneous_matches_takes_bounded_memory`.

**Cost.** Reading by key needs feature level 2. With an older node, such a result is `truncated`.

**Rejected.** Reading the match's whole context again for each page, which is quadratic.

# Bug 501: `traces --by` with long values exhausted memory

Found by the independent test of overload, run by a model.

**Symptom.** `--by message` on 1.4 million distinct values of 1,000 bytes took both agents to 1.1 GB.

**Cause.** Plans and reservations assumed 11 bytes for each tuple.

**Fix.** Each node estimates its group bytes from a sample, and inline limits, owners, passes and reservations use that weight. Held and deferred runs count their values. A sender whose pass exceeds its working memory is lost with `budget`. That alone left the coordinator at 568 MB, because it kept the aggregate of every partition. It now merges them after each pass.

**Test.** End to end: `join_is_planned_by_the_bytes_of_its_group_values`. It checks the plan, not the resident size.

**Cost.** One more sampled scan for a large selection, and one scan for each pass: the query above takes about 20 s. Sending hashes and fetching only the top values would be faster, and was not tried. Agents of the previous release report no bytes.

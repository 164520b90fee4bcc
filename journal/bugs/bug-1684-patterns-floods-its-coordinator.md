# `patterns` of an hour floods its coordinator

- **Found by** the test on 128 machines, run by a model.
- **Symptom.** `patterns` read 65 GB of logs, sent 304 MB into one agent, and lost 32 healthy nodes at its timeout.
- **Cause.** (a) Each node decided alone whether the result would be lossy, so nodes with 75,000 templates each read their logs for a result that was truncated anyway. (b) A relay forwarded once its inputs had 8 MiB, or after 100 ms, so large replies were never merged.
- **Fix.** (a) A node with over 8,000 templates whose lossy rollups cover most of the window answers from them, and sends its sampled hashes. Only if their union is within the limit does the coordinator repeat the round, in which those nodes count exactly. (b) A relay holds a large measured reply under a reservation while further ones arrive: up to 3 s for the next, and 10 s in all. Losses and changes of liveness do not wait. On 72 nodes, 90 MB reach the coordinator, from 801 MB.
- **Cost.** An exact result of such nodes costs a read of their rollups first. An early revision of a large aggregate can lack the replies that a relay holds.
- **Test.** `lossy_rollups_are_used_exactly_if_all_nodes_together_have_too_many_templates` in the end-to-end `templates`, `fanout::relay::tests`, and both scripts of tests/reproductions.

## What failed

- A round for the hashes before the count would cost every `patterns` a round trip, and the first round also fixes the manifest. So the lossy count comes first.
- One hold of at most 3 s, which did not wait for slow nodes, left 372 to 383 MB on a loaded machine.
- My first test lost half of a template's events. `Templates::merge` took all entries of a lossy set for merged, but added scanned variants unmerged until the set was full, and then evicted them. It now merges what it adds to a lossy set.

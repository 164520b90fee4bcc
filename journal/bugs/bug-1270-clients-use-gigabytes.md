# Bug 1270: `--follow --limit all` and Jaeger's routes took gigabytes

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** A follower took 970 MB for a million short lines. One search of Jaeger's API took `serve` to 1.4 GB for an answer of 39 MB.
- **Cause.** The follower held its whole first search to reverse it. Jaeger's answer was one tree of JSON values, and two in version 3.
- **Fix.** The follower keeps batches of 20,000 lines in an unlinked temporary file, or in memory if that cannot be written. Jaeger's routes encode one trace at a time, and take 203 MB.
- **Rejected.** Fetching the window in parts, oldest first. Each part would have its own snapshot, so a deletion beside a slow reader would lose lines without a gap.
- **Cost.** The first search's text is on the client's disk while it is printed. The follower still keeps about 150 bytes for each line until its first sweep.
- **Test.** `follow::first_search_without_a_limit_is_not_held_in_memory`. `cause_routes::jaegers_search_holds_no_tree_of_its_whole_answer` allows 9 times the answer's size. The routes take 6 times, and took 12 and 18 times with one tree.

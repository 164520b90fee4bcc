# Bug 998: `--follow` repeated a shared file while its owner was down

- **Found by** the independent test of the fixes, run by a model.
- **Symptom.** Every line of the file was printed again under its other reader, also those that `--limit` had left out.
- **Cause.** Each poll chooses its own owners, and the follower knew lines and counts only by node.
- **Fix.** A follower's requests list each node's files that have matches or are shared, with their identities and lengths. Two files with one identity are aliases: a line counts as printed if its alias has the same text at that offset, and as left out if it lies within the counted length.
- **Rejected.** Keeping the first owner for all polls. The lines would wait while it is down, and for good once it is retired.
- **Test.** `follow::lines_of_a_shared_file_are_printed_once_whichever_reader_is_down`. It replaces a test that required one node for a line in two separate searches, which nothing promises.
- **Cost.** About 50 bytes for each such file in each poll.
- **Limit.** If the owner was missing at the start, both readers count the left-out lines, and the count is not `exact`.

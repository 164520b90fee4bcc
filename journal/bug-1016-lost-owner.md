# Bug 1016: a shared file was lost with its owner

- **Found by** the independent test of the core, run by a model. The owner was killed in an export, and the other reader stayed `complete` without 183,516 of its lines. It was a regression of the fix of bug 801.
- **Cause.** Only the owner got a gap.
- **Fix.** Each node that has left a file to a lost owner gets an `inventory` gap, with a notice.
- **Not done.** Continuing on the other reader. A line's key has its node, so the cursor would skip or repeat the lines of its timestamp.
  A new owner also needs a newly signed query, so a loss in the fetch would become a resumption, which costs traces their count and certainty. And the reader's digest lacks the file, so it could not tell that nothing was deleted meanwhile. This was not built.
- **Test.** `coverage::reader_of_a_shared_file_is_partial_if_its_owner_is_lost`. `known_issue_1016_export_continues_on_the_other_reader_of_a_shared_file` is expected to fail.

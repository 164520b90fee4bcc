# Bug 909: a terminal listed empty buckets as no longer listed

- **Found by** the second independent test of the clients, run by a model.
- **Symptom.** 721 empty "no longer listed:" lines.
- **Cause.** Whether rows are buckets was read from the final rows, of which there were none.
- **Fix.** It is read from the query's step.
- **Test.** `terminal::the_first_revision_is_printed_at_once_and_the_final_one_as_changes`.

# 1817: A reset after a first revision ended the query without a final summary

- **Found by** the independent test of bad networks, run by a model.
- **Symptom.** Exit code 1 and "no coordinator is available", after the client's connections had been reset for 1 s.
- **Cause.** The client waited out an outage only if the user had streamed records, and a revision did not count.
- **Fix.** A revision counts. If no coordinator returns within `--timeout`, or the one that does refuses the query, the best revision becomes the final one, as `truncated`.
- **Cost.** Such a query now lasts until its `--timeout` or Ctrl-C if all coordinators stay away.
- **Test.** The simulation's `outage_after_a_revision_ends_with_a_final_one`.

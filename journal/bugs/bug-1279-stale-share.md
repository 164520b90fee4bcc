# Bug 1279: a terminal kept the first revision's share of a row

- **Found by** the independent test of the record of requests, run by a model.
- **Symptom.** `stats --by tenant` printed 100.0% for a row with a true 1.0%, and the final changes left that row out.
- **Cause.** A row counted as unchanged if its count was, although its share depends on the total.
- **Fix.** If the total has changed, a table with shares is printed again whole.
- **Test.** `the_first_revision_is_printed_at_once_and_the_final_one_as_changes`. It demanded the stale row. Its check that unchanged rows are left out now uses a table without shares.

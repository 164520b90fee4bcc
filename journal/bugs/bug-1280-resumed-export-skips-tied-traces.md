# Bug 1280: a resumed export skipped traces of a large tie

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** A paused export of 50,000 traces of one second returned 20,130 to 40,384, as `truncated`.
- **Cause.** Over 20,000 ties are ordered by ID only within pages of fingerprints, but the cursor is an ID.
- **Fix.** A resumption inside such a tie sends all of it again, and the client drops the traces that it has. It forgets none of the cursor's time.
- **Cost.** Those traces are fetched twice, and count towards a numeric `--limit`. A result that so reaches its limit early is `truncated`, as before.
- **Test.** `resumption::export_resumes_inside_a_tie_that_is_not_ordered_by_id`.

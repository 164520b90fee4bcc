# Bug 1740: a zone abbreviation with two meanings moved a live log by hours

- **Found by** the independent test of an on-call engineer's work, run by a model.
- **Symptom.** PostgreSQL's errors in Israel's `IST` or China's `CST` were 0 of 5 in the last 15 minutes, as `complete`.
- **Cause.** The comparison with the time of writing skipped every timestamp with a zone, also a guessed one.
- **Fix.** An abbreviation that several zones share counts as assumed, so it has the checks and the `ambiguous` gap of a missing zone. A log in the usual meaning stays `complete`.
- **Test.** `a_shared_abbreviation_is_ambiguous_only_if_the_time_of_writing_contradicts_it` in `parsing`.

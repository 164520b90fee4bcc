# Bug 1012: `--follow` forgot a `gone` gap

- **Found by** the independent test of the core, run by a model.
- **Symptom.** A log was deleted during the first search. Half of the lines were printed, as `complete`.
- **Cause.** Each count replaced the coverage of its window.
- **Fix.** The `gone` gaps of the first search and of fetches stay in the summary.
- **Test.** `gone_gap_of_a_search_outlasts_a_complete_count` in crates/client/src/follow/run_coverage.rs.
- **Former tests.** Commit 656abe8d replaced or removed `gone_gap_of_a_search_outlasts_a_complete_count`.

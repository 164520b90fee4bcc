# Bug 2776: concatenated saved results cover a time in which they exclude a node

- **Found by** the independent test of the fixes of state and coverage, run by a model.
- **Symptom.** One result had nodes a and b, and that of the next 10 minutes only a. `--from` called b `complete` for both.
- **Cause.** An `excluded` node adds no gap for its result's window, as a `missing` one does.
- **Fix.** A node has a gap for the times outside the results that do not exclude it.
- **Test.** `connectors/joined_saved_results_cover_unsearched_time.py`.

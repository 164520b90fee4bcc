# Bug 1011: `--follow` never printed the lines that its first search lost

- **Found by** the independent test of the core, run by a model.
- **Symptom.** After a pause of 2 s, 24,676 of 300,000 lines were printed, as `complete`.
- **Cause.** Any counted line that the first search lacked was taken as left out by `--limit`.
- **Fix.** Only a search that has reached its limit leaves lines out. A sweep fetches the others.
- **Test.** `lines_that_are_lost_in_the_first_fetch_are_not_left_out` in crates/client/src/follow.rs.

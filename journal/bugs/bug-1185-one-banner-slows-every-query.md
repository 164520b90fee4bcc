# Bug 1185: runs with one banner slow every query

- **Found by** the independent test of ordinary hosts, run by a model.
- **Symptom.** With 720 outputs of a job that start with the same 1.6 KB, each query took 3 to 10 s.
- **Cause.** Each listing compared each pair of files with an equal first KiB.
- **Fix.** Two files that the previous listing had, under the same paths and stamps, are not compared again. The first listing after a start or a reload still compares all pairs, since the groups or the rules may have changed.
- **Test.** `unchanged_runs_with_one_banner_are_not_compared_again` in crates/logfiles/tests/files/lookalikes.rs.

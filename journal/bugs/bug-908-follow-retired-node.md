# Bug 908: `--follow` alternated between delayed and complete

- **Found by** the second independent test of the clients, run by a model.
- **Symptom.** 8 recoveries in 15 s, with a retired node in the window.
- **Cause.** Progress was each poll's coverage, and a poll after the retirement excludes the node.
- **Fix.** That of bug 205: progress is the coverage of the whole window. The bug's script passes with it alone.
- **Test.** `run_coverage::tests::a_poll_after_a_nodes_retirement_keeps_its_earlier_gap`, which was added after that fix.
- **Former tests.** Commit 656abe8d replaced or removed `a_poll_after_a_nodes_retirement_keeps_its_earlier_gap`.

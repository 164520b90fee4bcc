# Bug 1582: lines after `node leave` had no gap

- **Found by** the independent test of operations, run by a model.
- **Symptom.** What a machine logged while it drained was absent from `complete` results, which did not list it. `/ready` stayed 200.
- **Cause.** The gap ended at the request.
- **Fix.** The gap of a node that has left ends 15 minutes later. The coordinator adds that to a termination, so `retention` keeps its meaning, and the command adds it to a retirement, which does not record who asked for it. An agent that still runs after 14 minutes joins again. `/ready` compares the agent with the current roster.
- **Cost.** After each leave, absences are `possible` for 15 more minutes, and without `ephemeral` results are `partial` that much longer. The time of expired records also ends 15 minutes later. A machine whose drain outlasts the gap is `missing` once it ends, until `node reconcile`. A retired one cannot return, so only `node reconcile` shows that it still runs (bug 2204).
- **Tests.** `member_states::machine_that_runs_after_its_leave_has_a_gap_until_it_is_searched_again`, and `operations/lines_after_leave_have_no_gap.py`.

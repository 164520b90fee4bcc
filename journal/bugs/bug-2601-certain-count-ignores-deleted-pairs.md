# Bug 2601: `--certain` lost absences beside a deleted log without a caveat

- **Found by** the independent test of the core, run by a model.
- **Symptom.** After retention had deleted a rotation of a gateway with request IDs, `A and not B --certain` gave 0 of 20 matches, without a caveat, although both steps' lines were on disk.
- **Cause.** Any deleted line may be the pair of a line of the negated step, so the absences were `possible`. The steps ruled that log out, so it did not count as a loss.
- **Fix.** With `--certain`, an absence and lines that need a pair, every deleted log and terminated node counts as a loss. The result has the caveat `deleted_logs`, and its rows are marked.
- **Cost.** Such a result is `partial` beside a hole in any log.
- **Test.** `faults/certain_count_ignores_deleted_log.py`.

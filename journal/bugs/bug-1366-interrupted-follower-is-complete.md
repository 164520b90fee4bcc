# Bug 1366: a follower that waited for a paused node ended as `complete`

- **Found by** the independent test of faults, run by a model.
- **Symptom.** With `--stall-timeout 30s` and a node paused for 18 s, Ctrl-C gave `complete` without the 40 lines of that time. Only `coverage.until` and a notice showed it.
- **Cause.** If the last sweep did not finish, the last finished poll kept its status, however old it was.
- **Fix.** The result is then `truncated` if that poll began over 10 s before the interrupt, as any interrupted query is.
- **Rejected.** A short stall timeout for the last sweep would name healthy nodes on a busy machine.
- **Test.** `follow::interrupt_long_after_the_last_finished_poll_truncates_the_result`.

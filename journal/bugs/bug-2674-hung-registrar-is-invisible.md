# Bug 2674: a registrar whose disk hung was invisible

- **Found by** the independent test of operations, run by a model.
- **Symptom.** `status --problems` did not name it. Another registrar that restarted then never voted, so all joins and departures waited.
- **Cause.** The report of its votes waited for the lock that the hung write held, and no status had whether a registrar votes.
- **Fix.** It reports the state that it is writing, which is what it would report after the write. If that write fails, the other registrar has only adopted a promise or a vote that a proposer has asked for. `status` names a registrar whose write or recovery has not ended after 10 s.
- **Cost.** After a failed write, the problem stayed until the next vote was stored, which was [bug 2850](bug-2850-repaired-registrar-stays-a-problem.md).
- **Tests.** `operations/hung_registrar_is_no_problem.py` and `operations/waiting_registrar_is_no_problem.py`.

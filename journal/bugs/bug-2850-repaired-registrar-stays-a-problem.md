# Bug 2850: a repaired registrar stayed in `status --problems`

- **Found by** the independent test of the roster, run by a model.
- **Symptom.** After a disk was full during one join, `status` said that the registrar did not vote until the next change of the roster.
- **Cause.** Only the write of a vote cleared the problem that the fix of 2674 reports.
- **Fix.** After a failed write, an active registrar rewrites its last stored state every 5 s until that succeeds. That changes no promise or vote.
- **Cost.** An error in its log every 5 s while the disk fails.
- **Test.** `operations/repaired_registrar_stays_a_problem.py`.

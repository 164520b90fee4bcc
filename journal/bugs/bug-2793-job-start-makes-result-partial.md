# Bug 2793: the start time of a job made healthy results `partial`

- **Found by** the independent test of parsing, run by a model.
- **Symptom.** Each `job finished` with the start of a job of over 60 s as `timestamp` was undecided.
- **Cause.** The partial fix of bug 1310 took a payload with the previous event's time for a second logger's own time.
- **Fix.** That change was undone. No release had it.
- **Cost.** All of [bug 1310](bug-1310-rare-parsing-regressions.md) is open again.
- **Test.** `on-call/start_time_of_job_makes_result_partial.py`.

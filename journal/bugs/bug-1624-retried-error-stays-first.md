# Bug 1624: an error that was retried with success stays first if the real failure is in the same service

- **Found by** the independent test of traces, run by a model.
- **Symptom.** Payment's authorization timed out and was retried with success, and its capture was then declined. `--by first_error.message` gave the timeout in 20 of 20 traces.
- **Cause.** In `find_recovered_errors`, only another service's error ended a recovery.
- **Fix.** A reported success ends the service's earlier errors. See also [bug 1413](bug-1413-recovery-evidence-of-another-call.md).
- **Test.** `traces/first_error_keeps_retried_error_of_same_service.py`.

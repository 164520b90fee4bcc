# Bug 2861: the crash of a job with a process pool joined its last INFO record

- **Found by** the independent test of log layouts, run by a model.
- **Symptom.** In a container or syslog, `level>=error` missed the crash.
- **Cause.** The fix of 2666 made `RemoteTraceback` continue the record. The first traceback is the worker's, so no `<module>` frame showed a crash.
- **Fix.** The fix of 2666 is [undone](bug-2666-process-pool-error-counts-twice.md), and that bug is open again.
- **Test.** `on-call/process_pool_crash_joins_info_record.py`.

# Bug 1904: nodes that share no file get an `inventory` gap while new logs start with the same bytes

- **Found by** the independent test of the core, run by a model.
- **Symptom.** A query started seven times, and ended `partial` with "several nodes read one file". That caused all 7 exit codes 3 among 226 healthy queries on 72 agents.
- **Cause.** `list_new_copies` restarts the query for each new file that starts like another node's short file, and flags both nodes at `MAX_SHARING_RESTARTS`.
- **Status.** Open. One fix was considered and not built. A short file's key could end at its first newline. Agents of 0.4.0 report no such start of a new file, so a mixed fleet would count a shared one twice. Logs with one banner would still be flagged. See also [bug 1901](bug-1901-local-and-mounted-file.md).
- **Test.** `faults/new_logs_with_equal_start_give_false_gap.py` is expected to fail.

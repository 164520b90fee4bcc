# Bug 2481: `then` misses a match if journald dates a line of stdout before its write (open)

- **Found by** a failure of `file_position_orders_only_the_entries_of_one_socket` in a run of all tests.
- **Symptom.** `{retry} then {failed}` had 29 of 30 matches. In 383 repeats under load it failed once. Only in that journal did `journalctl` date a `failed` line before the `retry` that was sent first, by 4 µs.
- **Cause.** An entry of stdout has only the time of its receipt, which the fix of [1701](bug-1701-journal-position-reverses-then.md) takes for its latest time. It seems that journald reads its clock before the socket, so a line that arrives between them is dated before its write.
- **Not fixed.** The entry's bounds could extend past its receipt, at the cost of more `possible` matches. That was not tried.
- **Test.** None, since the trigger is inside journald. The test of 1701 now writes its journal again if `journalctl` shows such a line, before any agent reads it.

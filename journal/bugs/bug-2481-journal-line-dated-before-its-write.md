# Bug 2481: `then` misses a match if journald dates a line of stdout before its write

- **Found by** a failure of `file_position_orders_only_the_entries_of_one_socket` in a run of all tests.
- **Symptom.** `{retry} then {failed}` had 29 of 30 matches. In 383 repeats under load it failed once. Only in that journal did `journalctl` date a `failed` line before the `retry` that was sent first, by 4 µs.
- **Cause.** An entry of stdout has only the time of its receipt, which the fix of [1701](bug-1701-journal-position-reverses-then.md) takes for its latest time. It seems that journald reads its clock before the socket, so a line that arrives between them is dated before its write.
- **Fix.** Such an entry lasts until 2 ms after its time. A journald that is descheduled for longer between its clock and the socket is part of bug 1961.
- **Rejected.** The 10 ms of a whole turn would make the stdout of two services only `possible` up to 20 ms apart.
- **Cost.** An entry of another socket is certain to follow a line of stdout only after 2 ms, and another line of stdout after 12 ms in place of 10.
- **Test.** `line_of_stdout_may_follow_an_entry_with_a_slightly_later_time`, on entries with the observed times. The test of 1701 still writes its journal again if `journalctl` shows such a line.

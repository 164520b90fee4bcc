# Bug 1961: in a journal, `then` can reverse two services if one turn of journald takes over 10 ms, or their stdout streams have one hash

- **Found by:** not recorded. It is what the fix of [bug 1701](bug-1701-journal-position-reverses-then.md) left.
- **Symptom.** Entries that journald received out of order are matched in that order.
- **Cause.** The fix assumes that one turn of journald takes at most 10 ms, and knows the socket of a stdout stream only by a hash of 12 bits.
- **Status.** Open. No further attempt is recorded.
- **Test.** `known_issue_1961_each_stream_has_its_own_socket` is expected to fail.

# Bug 1176: a resumed `-C` search missed a deleted rotation behind long events

- **Found by** the independent test of the interfaces, run by a model. 8 of 11 lines were `complete`.
- **Cause.** The fix of bug 1130 took an event for at most 1 KiB. A rotation with two events of 3 KB so seemed to hold five context lines, and the next one was not among the export's files.
- **Fix.** The node counts the events of a rotation that context enters, up to the number that remain. One of over 16 MiB ends the context, whose size has that limit.
- **Cost.** For each such rotation without a match, one block of the index, or a scan of up to about 16 MiB if it has none.
- **Test.** `resumption::deleted_rotation_behind_one_with_few_long_events_is_a_gap`.

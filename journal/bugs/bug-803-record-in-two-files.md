# Bug 803: One record in two files was a `certain` match of `times 2`

Found by the independent test of the documented limits, run by a model.

**Symptom.** One retry in `error.log` and `combined.log` matched `{retrying} times 2 within 2s`.

**Cause.** Any two events counted as distinct.

**Fix.** Of a repeated step's events with one node and time, only those of one stream count for a certain match. The match stays `possible`, since tuples carry no content. At first that held on every node, and two workers' different lines of one second were no certain repetition either (bug 986). A node now compares the text of such events in the count round, and the rule holds only where some are equal, or too many to compare.

[Bug 987](bug-987-copy-with-another-timestamp.md) extends this to copies in another format.

**Test.** `one_record_in_two_files_is_no_certain_repetition`. The exhaustive search has the same rule. End to end: `only_equal_records_in_two_files_are_no_certain_repetition`.

**Cost.** The count round of a pattern with `times` sorts that step's tuples, and reads a large selection once more.

# Bug 986: two workers' different lines were no certain repetition

**Found by** an independent test of the fixes, run by a model. The first fix of bug 803 caused it, and no release had it.

**Symptom.** Different lines of one second in two files of a node were only a `possible` match of `times 2`.

**Cause.** Any events with one node and time counted as possible copies, since tuples carry no content.

**Fix.** A node compares such events in the count round, and reports if it has no copy (commit 01fc5c2).

**Test.** `only_equal_records_in_two_files_are_no_certain_repetition`.

**Cost.** The count round of a pattern with `times` sorts that step's tuples, and reads a large selection once more.

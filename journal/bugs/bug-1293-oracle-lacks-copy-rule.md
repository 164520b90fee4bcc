# Bug 1293: the oracle lacked the rule for one record in two files

- **Found by** a run of `random_linked_queries_equal_the_reference` with further seeds, by a model.
- **Symptom.** Seed 61 had 39 matches where the oracle expected 36. A negated `times 3` was only `possible` in three traces.
- **Cause.** The generator had by chance written two `proxied` lines with one request ID, level and second into two files of a node, one with a subset of the other's fields. Nothing tells those from one record in two formats. The engine then counts that node's overlapping events once for a certain match, as documented, and the oracle did not.
- **Fix.** The oracle looks for such a pair itself. Only on its node, and only where a match needs overlapping events of two files, does it accept `possible` for `certain`.
- **Rejected.** Applying the engine's rule only to the pairs that it recognises. The records of such files that it fails to recognise (bug 1085) would become false `certain` matches, which is worse than further `possible` ones.
- **Test.** `INSITU_TEST_SEEDS=61..62` with that test.

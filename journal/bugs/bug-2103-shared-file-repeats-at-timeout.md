# Bug 2103: at a timeout, each line of a shared file was a certain `times 2`

- **Found by** the independent test of faults, run by a model.
- **Symptom.** 200 `certain` matches for a true 0, in a `truncated` result whose two nodes had a gap.
- **Cause.** Past its timeout a query cannot restart with an owner for the file, so the join had each line from both nodes.
- **Fix.** If the pattern can use two copies of a record, the coordinator marks all logs of those nodes as in doubt. Their matches are `possible`.
- **Cost.** Their true matches are then `possible` too, since the coordinator does not know which log is the file. Owners and clients of 0.4.0 ignore the mark.
- **Test.** `faults/shared_file_gives_certain_repetitions_at_timeout.py` of tests/reproductions.

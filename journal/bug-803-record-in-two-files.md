# Bug 803: One record in two files was a `certain` match of `times 2`

Found by the independent test of the documented limits, run by a model.

**Symptom.** One retry in `error.log` and `combined.log` matched `{retrying} times 2 within 2s`.

**Cause.** Any two events counted as distinct.

**Fix.** Of a repeated step's events with one node and time, only those of one stream count for a certain match. The match stays `possible`: tuples carry no content, and two files can hold two events of one time.

**Test.** `one_record_in_two_files_is_no_certain_repetition`. The exhaustive search and the oracle have the same rule.

**Cost.** Two real events with one timestamp in two files are only a `possible` repetition.

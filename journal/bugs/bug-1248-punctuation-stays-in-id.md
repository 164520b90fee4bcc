# Bug 1248: punctuation stayed in an ID

**Found by** the independent test of the kinds of fixed bugs, run by a model.

**Symptom.** `requestId=ID，耗时12ms`, `ID...`, backticks and `RequestId("ID")` made a second trace. Erlang's `<<"ID">>` gave none.

**Cause.** They were not in the tables of wrappers, and a quote ended a pair's value.

**Fix.** An ID ends at full-width punctuation, a whole one also at an ellipsis, and those wrappers are removed.

**Test.** `punctuation_and_wrappers_are_no_part_of_an_id`.

**Cost.** The parser version is raised.

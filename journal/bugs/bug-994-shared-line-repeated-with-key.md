# Bug 994: with `--key request_id`, a shared line was written twice

**Found by** the independent test of the fixes to exports, run by a model. A trace had two requests, one of whose IDs equalled the trace ID. The text of a line with only the trace ID was in both timelines.

**Cause.** Since the fix of 215, an agent did not set `may_be_shared` on a line whose only ID names its trace. But that ID can also have another trace as its parent. The new client made up for that only for request IDs, and an old one never.

**Fix.** That part of the fix of 215 is undone: only a line with the key as its one primary ID is exclusive.

**Test.** `exports::line_whose_id_names_one_of_its_two_traces_is_written_once`. The client now relies on the agent's flag alone, like an old one.

**Cost.** The client of an export keeps 20 to 60 bytes for each line that has only a request ID.

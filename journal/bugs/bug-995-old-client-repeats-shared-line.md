# Bug 995: the last release's client wrote a shared line twice

**Found by** the independent test of the fixes to exports, run by a model. A request ID equalled the ID of one of its two traces, and the client printed a proxy's line in both.

**Cause.** Since the fix of 215, an agent did not set `may_be_shared` on a line whose only ID names its trace. But that ID can also have another trace as its parent. The new client made up for that only for request IDs, and an old one never.

**Fix.** That part of the fix of 215 is undone: only a line with the key as its one primary ID is exclusive.

**Test.** `exports::line_whose_id_names_one_of_its_two_traces_is_written_once`. The client now relies on the agent's flag alone, like an old one.

**Cost.** The client of an export keeps 20 to 60 bytes for each line that has only a request ID.

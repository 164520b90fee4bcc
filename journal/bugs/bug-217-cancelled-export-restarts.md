# Bug 217: a cancelled export restarted itself

**Found by** the independent test of the clients, run by a model. An export with a blocked reader ran to its end after `cancel`.

**Cause.** The coordinator closed the channel before it could write the summary, and the client resumed under a new ID.

**Fix.** Every node of the query remembers the last 4,096 cancelled IDs, and refuses to resume one. The client reports `truncated` with the first count.

**Test.** `limits::cancelled_export_with_a_blocked_reader_is_not_resumed` in the simulation. `resumption::cancelled_export_is_not_resumed` does not reach the refusal, and also passes without the fix.

**Cost.** 32 KB on each agent.

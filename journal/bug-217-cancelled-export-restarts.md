# Bug 217: a cancelled export restarted itself

**Found by** the independent test of the clients, run by a model. An export with a blocked reader ran to its end after `cancel`.

**Cause.** The coordinator closed the channel before it could write the summary, and the client resumed under a new ID.

**Fix.** Every node of the query remembers the last 4,096 cancelled IDs, and refuses to resume one. The client reports `truncated` with the first count.

**Test.** `resumption::cancelled_export_is_not_resumed`.

**Cost.** 32 KB on each agent.

**Open.** The test also passes without the fix, so it does not reach the refusal. Only the original script, which now passes, shows the bug.

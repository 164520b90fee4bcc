# Bug 512: a paused export blocked other queries

**Found by** the independent stress test, run by a model. Another user's lookup waited for its whole timeout.

**Cause.** The export held a page's memory until its client had read nothing for `--timeout`.

**Fix.** After a write has blocked for 3 s, the coordinator closes the channel as soon as another query waits for that memory. The client resumes from its cursor.

**Test.** `blocked_queries::paused_export_gives_its_memory_to_another_query_and_continues` in the simulation.

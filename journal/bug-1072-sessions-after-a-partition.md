# Bug 1072: sessions outlived a partition

- **Found by** a fault test, run by a model, in which sessions stayed for 30 to 35 s after a partition.
- **Cause.** The 10 s counted from the end of a link, and a partition or a power loss closes none on the callee's side. Such a link lasted for the query's timeout and 5 s, and the session for 10 s more.
- **Fix.** The coordinator announces a session timeout: 10 s, or the stall timeout and 8 s. A node without a call or a poll for that long frees the session. Its own pause does not count.
  Keepalives now also go to nodes that have not answered yet, and to those that missed one. A coordinator of f0cb4ee sends none, announces no timeout, and so keeps the old rule.
  A coordinator that was paused for that long closes its client's channel, since it would name every node `unreachable`. The client starts or resumes again.
- **Rejected.** Freeing a session only while its caller is a suspect: after a partition has healed, the caller answers pings, and the half-open link stays.
- **Cost.** A node that is cut off for over 10 s while a long query does not need it is `unreachable` in that query's later rounds. A longer `--stall-timeout` prevents that.
- **Tests.** `blocked_queries::query_is_freed_10_s_after_its_coordinator_falls_silent` in the simulation. The two tests after it check what must not change.

# Bug 1072: sessions outlive a partition (open)

- **Found by** a fault test, run by a model, in which sessions stayed for 30 to 35 s after a partition.
- **Cause.** The 10 s count from the end of a link, and a partition or a power loss closes none on the callee's side. Such a link lasts for the query's timeout and 5 s, and the session for 10 s more.
- **Failed attempt.** A node freed a session after 10 s without a call or a poll, and a coordinator that had been paused made its client start again. That met the promise, but lost a node after a healed partition of 12 s (bug 1104),
  and a whole query after two pauses of 6 s (bug 1107). A node cannot tell a dead coordinator from one that will return, and the old behaviour costs only memory, so the change was undone.
- **Not tried.** Resuming an export from its cursor whenever a node reports that its session has expired.
- **Test.** `known_issue_1072_query_is_freed_10_s_after_its_coordinator_falls_silent` in the simulation is expected to fail.
- **Why no timeout closes it.** After 10 s of silence, a node has seen the same whether its coordinator has lost power or will continue in another 10 s.
  `export_loses_no_node_when_any_agent_pauses_or_is_cut_off_for_20_s` needs the session in the second case, and this bug's test forbids it in the first. A session that is opened again would need its snapshot's deleted files and its links, which are what it holds.

# Bug 1306: a grown event truncated a resumed search (partly open)

- **Found by** the independent test of the fixes to exports and followers, run by a model.
- **Symptom.** A node restarted during an export, and a quiet log's last event gained a line with the searched word. All matches of the first snapshot were returned, as `truncated`. It is a regression of the second fix of bug 1157.
- **Cause.** The event starts within the file's first length, so the client takes it for a skipped match.
- **Fix.** Every search with a `--limit` over 1,000 saves its snapshot's bounds, as those with context do, so the resumed one sees the event as it was. They have their own directory, `search-bounds`, so that they evict none of the traces'.
- **Cost.** One small file on each node for each such search, up to 8 MiB.
- **Left.** A node that has lost that file too still truncates the result.
- **Rejected.** A key has only an estimate of its event's length, so the exact check would have to read the event. Allowing one more match in every grown file would reopen bug 1157, whose file has usually grown. That bug was worse: it lost a line as `complete`.
- **Test.** `resumption::event_that_grows_into_a_match_truncates_no_resumed_search`. `known_issue_1306_grown_event_truncates_no_search_of_a_node_without_state` is expected to fail.

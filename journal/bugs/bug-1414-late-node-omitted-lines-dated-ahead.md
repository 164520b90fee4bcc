# Bug 1414: a late node omitted lines of a writer whose clock is fast

- **Found by** the independent test of the recorded issues, run by a model.
- **Symptom.** A log was dated 2 s ahead, and its agent was paused. A search lacked the 30 lines that had been on disk before it.
- **Cause.** A late node took every unlisted line that was dated after the query's start for a later one.
- **Fix.** The file shows its writer's lead: the last timestamp minus the modification time. The cut starts at the first event that is dated after the start plus that lead.
- **Rejected.** Leaving searches uncut would bring back their wrong counts. The newest timestamp, in place of the last, let one stray line keep all late lines before it.
- **Cost.** A late node reads the end of each file that has grown. If several writers share a file, and the fast one has not written last, the assumption of [late nodes](../design/late-nodes.md) still applies.
- **Tests.** `late_snapshot_keeps_undated_events_and_lines_of_a_fast_writer_from_before_the_start` in the store's tests, and the script.

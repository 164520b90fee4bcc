# 2062: a machine that was restored from a disk snapshot had no gap

- **Found by** the independent test of the fixes to caveats, run by a model.
- **Symptom.** 10 `certain` absences for a true 0, and a `whole` timeline with 1 of 2 events.
- **Cause.** Peers returned only the list of a state with an earlier creation time, and a restored state has the same one.
- **Fix.** The state has the time of the node's last list. Each ping has the window from then until the agent's start, and a peer returns a list of that window. A list is sent only once its time is stored, so a crash does not look like a restore.
- **Cost.** A write for each new list. The node cannot know of a restore before its first pongs, and does not wait for them. A file that has grown back to its listed length by then hides the loss.
- **Tests.** tests/reproductions/scripts/connectors/restored_snapshot_has_certain_absences.py, and crates/cluster/src/resources/log_records/tests.rs.

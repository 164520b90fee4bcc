# Bug 311: archives that are assumed to be old

- **Found by** the independent test of documented limits, run by a model.
- **Symptom.** A line in an unindexed archive with old dates was omitted, and the node was `complete`.
- **Cause.** The design let a node skip such archives for good, with only a list under `assumed`.
- **Fix.** Only the slices of a first round skip them. Their result is a preview with a gap for each archive. The node then reads the archives' times, through the indexer if it has one, and repeats the scan if any had events in the range. Reading them first was rejected, since a new agent would then show nothing until it had read its whole history.
- **Cost.** The first final answer of a new agent waits for one pass over all its logs, at full speed, or is `truncated` at the timeout. Without an index that happens after each start.
- **Test.** `unindexed_rotation_with_old_dates_is_read_for_the_final_answer` in crates/insitu/tests/end_to_end/coverage.rs.

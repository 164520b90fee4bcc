# Bug 410: a reload answers from an empty catalog

- **Found by** the independent test of access control and the operator's tools, run by a model.
- **Symptom.** During a reload, `complete` results lacked undated lines and the gap of an unmounted volume.
- **Cause.** A store without an index, and so without stored state, answered meanwhile. With the index disabled, the state was lost for good.
- **Fix.** The old store answers until the new one is ready, and hands it the catalog, or a copy of its state if the sources differ. A query that waits for a stopped indexer now scans at once. New sources apply only once the old indexer has stopped.
- **Test.** `a_reload_keeps_the_write_times_of_undated_lines` in crates/insitu/tests/end_to_end/operations/changes.rs.

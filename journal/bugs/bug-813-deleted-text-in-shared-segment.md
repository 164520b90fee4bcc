# Bug 813: deleted text stays in a shared segment

- **Found by** the independent review of documented limits, run by a model.
- **Symptom.** The words of a deleted or redacted log stayed on disk in a segment that other files share.
- **Cause.** Only a half-unused segment was rewritten, and a merge copied all templates and listed values, also those of the extents that it dropped.
- **Fix.** A merge keeps only what its remaining rows refer to. Any segment with obsolete content is rewritten after 2 s, or after 10 minutes while files cannot be listed.
- **Rejected.** Deleting the segment. Each removed container log would make the agent parse up to 2 GB of other logs again.
- **Cost.** Up to 256 KiB of writes a second on average, so a second full segment of 128 MiB waits 9 minutes. Such a merge reads its blocks twice. A nearly full index disk postpones it.
- **Test.** `deleted_file_leaves_a_shared_segment` in crates/storage/tests/store/host.rs, and `segments_that_have_dropped_a_deleted_log_give_one_answer` in crates/storage/tests/store/equivalence.rs.

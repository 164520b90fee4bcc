# Bug 1000: an instance's log is dropped as a copy

- **Found by** the independent test of the later fixes to rotation, run by a model.
- **Symptom.** `worker-2.log`, in a source of its own, got the same 4,000 undated lines as `worker.log`. Its service counted 0, `complete`.
- **Cause.** The fix of bug 966 let a copy be in another source if its name is derived, and any added digits made a name derived.
- **Fix.** For content without dated events, the name must be one that no instance has: a known rotation suffix, a date or a compression extension. This holds within a source too.
- **Cost.** An undated log that is copied to `app-2.log` counts twice until it is truncated, since that looks the same.
- **Test.** `equal_undated_output_is_a_copy_only_under_a_name_that_no_instance_has` in crates/logfiles/tests/files/lookalikes.rs.

# Bug 1040: a rotation splits a line

- **Found by** the independent test of the core, run by a model.
- **Symptom.** A block-buffered writer and `copytruncate` left one record's halves in two files. Searches missed it, and its absence was `certain`.
- **Cause.** Only whole lines continued the previous file's last event.
- **Fix.** A last line without a newline takes the next file's first line if both together are valid JSON, or start like the line after them. Other text joins if it has no timestamp of its own, and follows within a minute. A record after a crash joins nothing.
- **Left.** The rest of a text line that mentions a full timestamp, or that follows later, looks like a record or a banner after a crash (see bug 1090).
- **Test.** `line_that_a_rotation_splits_is_one_event` and `line_that_a_crash_has_cut_joins_no_whole_record` in crates/storage/tests/rotation/framing.rs.

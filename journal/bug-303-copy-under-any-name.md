# Bug 303: copy under any name

- **Found by** the independent test of log files, run by a model.
- **Symptom.** `copytruncate` to `messages-202701` returned each line twice.
- **Cause.** Only streams of one name were compared.
- **Fix.** A new file of the same source that repeats content which an earlier listing saw is a copy. Equal bytes alone were rejected, since a logger can write one record to two files. Left: a source and a copy that are first seen in one listing.
- **Test.** `copy_in_another_stream_adds_nothing_and_takes_over_the_id` in crates/logfiles/tests/files/identity.rs.

# Bug 303: copy under any name

- **Found by** the independent test of log files, run by a model.
- **Symptom.** `copytruncate` to `messages-202701` returned each line twice.
- **Cause.** Only streams of one name were compared.
- **Fix.** A new file of the same source that repeats content which an earlier listing saw is a copy. If both are first seen in one listing, its name must add digits to the source's, and it must have been created over a second later. Equal bytes alone were rejected, since a logger can write one record to two files.
- **Test.** `copy_in_another_stream_adds_nothing_and_takes_over_the_id` and `copy_with_a_derived_name_adds_nothing_in_the_first_listing` in crates/logfiles/tests/files/identity.rs.

# Bug 618: a new traceback took the time of an old line

**Found by** the independent test of parsing, run by a model.

**Symptom.** A crash was dated 9 hours early, and the Java Service Wrapper's `INFO | jvm 1 | time` had no time.

**Cause.** A traceback always continued the last record. A word between the level and the time made the time a mention.

**Fix.** A traceback that starts at Python's outermost frame is an event of its own after a record below `warn`, so it takes its write time. A time in a cell of its own may follow a level and words.

**Test.** `an_uncaught_traceback_is_no_part_of_a_record_that_reports_no_failure`, in crates/formats/tests/formats/whole_records.rs. `a_time_in_a_cell_of_its_own_may_follow_the_level_and_other_cells`, in crates/formats/tests/formats/headers.rs.

**Cost and attempts.** Splitting every traceback from an `info` record was rejected: one that `exc_info` logs would lose its trace.

**Follow-up,** after the independent test of the fixes, run by a model. The first rule also split a script's handled exception from its record. It now stays with a message that mentions a failure.

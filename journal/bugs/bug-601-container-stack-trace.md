# Bug 601: a stack trace in a container's log lost its level and trace

**Found by** the independent test of parsing, run by a model.

**Symptom.** Spring Boot's empty line, a nested exception class, zap's frames or Node's `Error:` started a new event.

**Cause.** In a container, each line had to look like part of a stack trace by itself.

**Fix.** Up to 32 lines after a warning or error are tentative, and a stack frame confirms them. After another timestamped line, one line of text is.

**Test.** `the_lines_between_an_error_and_its_stack_frames_belong_to_it`, in crates/formats/tests/formats.

**Cost and attempts.** The framer looks up to 32 lines ahead. Joining all lines of one millisecond was rejected, since it would take an access line that follows an error.

**Follow-up.** The independent test of the fixes, run by a model, found that a stack frame drew in too much: a crash hours after a JSON warning in a plain file, other requests' lines, and an `Error:` after an `info` line. None of these is a tentative member now. Test: `a_stack_trace_draws_no_other_output_into_a_record`.

# Bug 601: a stack trace in a container's log lost its level and trace

**Found by** the independent test of parsing, run by a model.

**Symptom.** Spring Boot's empty line, a nested exception class, zap's frames or Node's `Error:` started a new event.

**Cause.** In a container, each line had to look like part of a stack trace by itself.

**Fix.** Up to 32 lines after a warning or error are tentative, and a stack frame confirms them. After another timestamped line, one line of text is.

**Test.** `the_lines_between_an_error_and_its_stack_frames_belong_to_it`, in crates/formats/tests/formats.

**Cost and attempts.** The framer looks up to 32 lines ahead. Joining all lines of one millisecond was rejected, since it would take an access line that follows an error.

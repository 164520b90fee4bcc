# Bug 624: another thread's line split a stack trace

**Found by** the independent test of parsing, run by a model.

**Symptom.** In WildFly's log, the frames after another thread's line were an event of their own.

**Cause.** The lines of a plain event had to be adjacent.

**Fix.** After a stack trace that repeats its header, the next 16 lines are assigned to events. If one continues the trace, the events share a frame, as those of a container do.

**Test.** `the_lines_of_other_threads_do_not_split_a_stack_trace`, in crates/formats/tests/formats/whole_records.rs.

**Cost and attempts.** A line between an exception and its first frame still splits them, unless another trace is open: finding that would take a lookahead after every line. The first attempt let a trace go on after its own thread's next event, which an older test caught.

**Second attempt, undone.** After a line that contains `Exception`, the framer searched the next 17 lines for a first frame. That joined the traces, and changed no event of the samples. But a reader then withholds every such line and those after it until 17 more are written, so ordinary lines near a file's end were marked as its last, which `--follow` relies on. `a_growing_file_gives_one_answer` and `random_logs_give_one_answer` failed. A fix must first separate "withheld" from "last" in the store. Any limit on the gap leaves a longer one.

**Third attempt, kept.** The lookahead starts only if an exception's name directly follows the `)` or `]` of a header, so few lines are withheld, and those two tests pass. Test: `a_line_before_the_first_frame_does_not_split_a_stack_trace`.

**What is left.** A gap of over 16 lines, or one before the first frame in another layout. Test: `known_issue_624_long_gap_in_a_stack_trace`.

**Closed as ambiguous.** Any lookahead has a limit, so a frame with a header that still starts an event is now marked as a possible continuation, and no setting decides it. The test for a frame needs only the line itself, so nothing more is withheld. Test: `a_stack_frame_that_starts_an_event_is_undecided`, which replaces the one above.

**Former tests.** Commit 85ecc94c replaced or removed `known_issue_624_long_gap_in_a_stack_trace`. The list of bugs names `known_issue_624_stack_trace_stays_whole_across_17_lines_of_other_threads`.

# Bug 1063: a stack trace between two pieces of the other stream left its error

**Found by** the independent test of answers, run by a model.

**Symptom.** `Error: ECONNREFUSED` and its frames on stderr lost their level and trace while a line on stdout was unfinished.

**Cause.** A line that only a later frame makes a member counted as unrelated there.

**Fix.** The lines of its stream that directly follow it decide.

**Test.** `a_stack_trace_between_the_pieces_of_the_other_stream_stays_with_its_error`.

**Cost.** A piece of the other stream before the first frame still splits them.

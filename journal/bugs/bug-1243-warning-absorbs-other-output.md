# Bug 1243: a text warning absorbed other output before a stack trace

**Found by** the independent test of the kinds of fixed bugs, run by a model.

**Symptom.** In a log without timestamps, a warning, 20 access lines and another request's exception were one event. The fix of bug 601 caused it, and no release had it.

**Cause.** Any text after a warning was tentative until a stack frame followed, although a plain file does not show when it was written.

**Fix.** In a plain file, only the lines of an exception's message and asyncio's context are tentative, and another exception ends them. An access line before the exception never is. After an `info` line in a container, only a class or a Go function is.

**Test.** `a_later_stack_trace_draws_no_text_into_an_undated_warning`.

**Cost.** A message of several lines before a stack trace is split in a log without timestamps, as in f0cb4ee.

# Bug 942: a crash joined a JSON warning of hours before

**Found by** the independent test of the fixes, run by a model. The first fix of bug 601 caused it, and no release had it.

The follow-up in [bug-601-container-stack-trace.md](bug-601-container-stack-trace.md) has the cause and the fix.

**Test.** `a_stack_trace_draws_no_other_output_into_a_record`.

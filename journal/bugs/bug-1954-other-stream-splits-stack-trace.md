# A burst of the other stream split a container's stack trace

- **Found by** the independent test with real software, run by a model.
- **Symptom.** 15 of 400 stack traces lost their `Caused by:`.
- **Cause.** The search for the next line of a stream ended after 16 lines of the other.
- **Fix.** It ends after 1,024, as in the journal. Before the stack trace has started, those past 16 must be within 50 ms, so that a lone warning on stderr costs little.
- **Cost.** About 2% more instructions with errors on stderr and a busy stdout.
- **Test.** `a_burst_of_the_other_stream_does_not_split_a_stack_trace` in crates/formats/tests/formats/envelopes.rs.

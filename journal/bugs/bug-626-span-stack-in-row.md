# Bug 626: a span stack pushed the message out of a timeline's row

**Found by** the independent test of parsing, run by a model.

**Symptom.** tracing-subscriber's `request{…}:charge{…}:` filled the row.

**Cause.** Only groups without a name counted as context.

**Fix.** Named spans move behind the message too.

**Test.** `a_context_with_pairs_is_split_from_the_message`, in crates/model/src/display.rs. Only the original case was run without the fix.

# Bug 1030: a drag over the bars lost their traces

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** With two steps 5 minutes apart, a drag over all 50 traces listed none.
- **Cause.** The new start cut off the first steps, and only a click on one bar compared the counts.
- **Fix.** A zoom that has fewer traces than its bars extends the lookback to the old start. If it still has fewer, the page says so.
- **Test.** "a drag keeps the traces whose first step precedes its range" in crates/server/tests/windows.test.js.

# Bug 1612: a line without span IDs is `certain` to belong to the service's previous call

- **Found by** the independent test of traces, run by a model.
- **Symptom.** A service named its caller's span only at the end of each call, and was called twice. Its 20 errors were `certain` under the caller whose call had succeeded.
- **Cause.** `SpanTree::build` gave a line without span IDs to the previous call, and did not record the guess.
- **Fix.** Such a line joins the nearest call, and that service's calls are inferred, with unknown durations. So `>` is `possible` in such logs. [Bug 1611](bug-1611-guessed-parents-counted-as-logged.md) describes `ParentProof`.
- **Test.** `traces/line_without_ids_joins_previous_call.py`.

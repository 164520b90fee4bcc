# Bug 1623: an error in whole seconds loses to every precise error of that second, without a mark

- **Found by** the independent test of traces, run by a model.
- **Symptom.** A database logged an error in whole seconds, and the application its own 200 ms later. The application was blamed in 20 of 20 traces.
- **Cause.** `ErrorEvent::get_rank` ranked by the end of a timestamp's interval, and overlapping intervals raised no doubt.
- **Fix.** Each error that no other is proven to precede is a candidate, as in [bug 1405](bug-1405-first-error-was-an-unmarked-guess.md).
- **Test.** `traces/first_error_ignores_timestamp_resolution.py`.

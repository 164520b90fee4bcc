# Bug 1341: a trace ignored Go's durations of a minute or more

**Found by** the independent test of the clients, run by a model.

**Symptom.** With `duration=1m5.2s`, `duration>10s` and Jaeger's `minDuration` missed exactly the slowest requests.

**Cause.** Stated durations had their own parser and table of units, which ended at seconds.

**Fix.** They use the parser of filters. Whole minutes under the name `duration` or in a message stay out, since `duration=30m0s` is usually a lifetime.

**Test.** `durations_are_read_only_with_a_known_unit`. Its case `duration=1m30s` demanded that the value be ignored, and now demands 90 s.

**Cost and attempts.** A request that logs exactly `duration=1m0s` still states none.

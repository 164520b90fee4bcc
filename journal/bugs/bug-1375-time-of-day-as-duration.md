# Bug 1375: a time of day was a stated duration

**Found by** the independent test of the fixes to parsers and queries, run by a model.

**Symptom.** `"requestTime":"17:19:43.120"` made a trace last 17 hours, and so did a lease's `duration=23h59m59.9s`. No release had it.

**Cause.** The fixes of bugs 1341 and 1343 read every form under every name.

**Fix.** The form with colons counts only under `elapsed`, `took` or, with a fraction, `duration`. Hours under `duration` are a lifetime, and a minute or more there loses to another field.

**Test.** `durations_are_read_only_with_a_known_unit`.

**Cost and attempts.** A song's `duration=3m25s` alone in an event counts, as `duration=205s` always has.

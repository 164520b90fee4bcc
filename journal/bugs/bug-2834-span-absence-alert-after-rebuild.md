# Bug 2834: bug 2065 was back for patterns with `span_duration`

- **Found by** the independent test of the fixes of alerts, run by a model.
- **Symptom.** After a rebuild, `{…} span_duration>1ms and not {…}` fired with 10 for a true 0.
- **Cause.** The fix of 2642 classified every `possible` match of such a pattern as a doubtful span, also one whose reason is a deleted log.
- **Fix.** That reason is tested first.
- **Test.** `connectors/span_absence_alert_fires_after_rebuild.py`.

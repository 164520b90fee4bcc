# Bug 2831: a quiet period silenced an absence alert after a scale-in

- **Found by** the independent test of the fixes of alerts, run by a model.
- **Symptom.** `{route:checkout} and not {status:200}` counted 0 for 90, and raised only `InsituCoverage`.
- **Cause.** A partial fix of 2261 took a window in which the negated step followed no other step as evidence of waiting jobs. A quiet window has that too, and so has every access log.
- **Fix.** That fix is undone, since a silent alert is worse than 2261's false one. It had also tripled the cost of an evaluation.
- **Test.** `operations/quiet_period_silences_alert_after_scale_in.py`, also with `--access-log`.

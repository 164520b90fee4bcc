# Bug 2833: a node's failure silenced a rule with `group`

- **Found by** the independent test of the fixes of alerts, run by a model.
- **Symptom.** With `group = ['provider="stripe"']`, a failed node's 1,000 matches of another provider hid 500 of stripe.
- **Cause.** Timelines lack such a field, so the fix of 2654 took all of that node's matches for ones that may have moved into the group.
- **Fix.** For such a field, a match counts as moved only if the group is that of an absent value.
- **Cost.** For such fields, a loss can still move matches into the group and start its alert, as before 2654's fix.
- **Test.** `connectors/vanished_matches_hide_alert_of_saved_group.py`.

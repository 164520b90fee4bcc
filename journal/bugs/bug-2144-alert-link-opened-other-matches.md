# 2144: an alert's link opened other matches

- **Found by** the second independent test of clients and connectors, run by a model.
- **Symptom.** `COMPLETE, 0 traces` for a rule with `lookback` or `margin`, all groups of a pattern, and `acme` beside `Acme`.
- **Cause.** The link had its own short list of parameters, and `=` for a group.
- **Fix.** It copies the parameters of the count, and selects the group with `group` or an anchored regex.
- **Cost.** The link of a filter's group is less readable.
- **Tests.** connectors/alert_link_drops_options.py, and the unit test in crates/server/src/alerts/message.rs.

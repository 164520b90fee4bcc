# 2641: a scale-in created a group that fired for a day

- **Found by** the independent test of clients and connectors, run by a model.
- **Symptom.** The orders of a terminated machine counted under no provider, and that group of a `<` rule then fired with 0.
- **Cause.** Only a failed node kept new groups from being remembered, and new orders hid the decrease that bounds moved matches.
- **Fix.** A pattern's groups are remembered from a count that starts `lookback` after the last deletion ([design/alerts.md](../design/alerts.md)).
- **Cost.** One more request in each evaluation of a pattern with `by` and `<`. Beside constant deletions, a new group without a value is not remembered.
- **Tests.** operations/termination_creates_silent_group.py.

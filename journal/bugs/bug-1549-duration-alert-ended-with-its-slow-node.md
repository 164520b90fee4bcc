# 1549: a `duration>D` alert ended when the slow node failed

- **Found by** the independent test of the connectors, run by a model.
- **Symptom.** The count went from 10 to 0, and no alert remained.
- **Cause.** Only nodes with an event of a step held an alert.
- **Fix.** While a pattern's alert fires, the timelines of its newest 200 matches add the nodes with their pairs, and for `duration`, spans and `first_error` all their nodes. Taking every node would let the one of 2,000 that is always missing hold every alert.
- **Cost.** One more request in each evaluation of a firing pattern. A node that decides only older matches, and has no event of a step, holds nothing.
- **Tests.** tests/reproductions/scripts/connectors/alert_ends_when_slow_node_fails.py. The rules `slow` and `linked` in crates/insitu/tests/end_to_end/caveats.rs.

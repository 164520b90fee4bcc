# 1566: an edit of a `<` rule paged for the groups that it excluded

- **Found by** the independent test of the connectors, run by a model.
- **Symptom.** After `not service:staging` was added, `staging` fired with a count of 0.
- **Cause.** The known groups survived any edit that kept `by`.
- **Fix.** A change of the filter or the nodes clears them. A firing one ends with the next exact count. No alert is sent with the new labels before the first evaluation, unless that takes over an interval.
- **Cost.** Such an edit also forgets a group that is truly silent.
- **Tests.** tests/reproductions/scripts/connectors/edited_rule_pages_for_excluded_groups.py. `an_edit_forgets_only_the_groups_that_it_may_leave_out` in crates/server/src/alerts/state/tests.rs.

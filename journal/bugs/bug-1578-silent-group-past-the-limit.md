# 1578: a `<` rule missed a silent group past its 10,000th

- **Found by** the independent test of the connectors, run by a model.
- **Symptom.** No alert and no problem.
- **Cause.** Further groups were dropped without a flag.
- **Fix.** The limit is 100,000, which is more than one result has, and `InsituCoverage` names it.
- **Cost.** About 10 MB for such a rule.
- **Tests.** tests/reproductions/scripts/connectors/silent_group_past_limit_never_fires.py. `a_group_past_the_limit_is_a_problem` in crates/server/src/alerts/state/tests.rs.

# Bug 1199: a fleet with f0cb4ee split the groups and lookups of IDs in brackets

**Found by** the independent test of the repairs, run by a model.

**Symptom.** `stats --by trace_id` had 40 groups for 20, as `complete`.

**Cause.** The gap of bug 1140 was reported only for patterns.

**Fix.** It is also reported for a lookup, and for `--by` or `--distinct` of a trace or request ID.

**Test.** `result_is_partial_if_the_base_level_has_other_ids_groups_or_negations`.

**Former tests.** Commit 583c2e21 replaced or removed `result_is_partial_if_the_base_level_has_other_ids_groups_or_negations`.

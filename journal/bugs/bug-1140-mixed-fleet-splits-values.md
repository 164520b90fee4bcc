# Bug 1140: a fleet with f0cb4ee split IDs, groups and negations

**Found by** the independent test of the operator's tools, run by a model.

**Symptom.** An ID in brackets had two fingerprints, a value over 1,024 bytes had two groups, and `-/health` negated only on new nodes. The results were `complete`.

**Cause.** The fixes of bugs 609 and 806, and the negation, changed what nodes send without a feature level.

**Fix.** A query with such a negation needs level 2, and agents refuse it from a client that means text by it. The other two depend on the data. A node that has aggregated a long value, or has a file whose first 8 KiB have such an ID, reports a `version` gap. A coordinator drops that gap if all nodes have level 2. One of f0cb4ee keeps it, so no new field is needed.

**Test.** `result_is_partial_if_the_base_level_has_other_ids_groups_or_negations`.

**Rejected.** Sending the earlier fingerprints needs a second index. Flagging every query of a mixed fleet would flag healthy results.

**Cost.** Such results are `partial` until the last agent is upgraded.

**What is left.** Only a new node can report the evidence. There is none for an ID in brackets that first occurs later in its file, or for a long value in `traces --by`.

**Closed.** Agents before 0.3.0 are no longer supported in a fleet, so the evidence of IDs in brackets is removed.

**Former tests.** Commit 583c2e21 replaced or removed `result_is_partial_if_the_base_level_has_other_ids_groups_or_negations`.

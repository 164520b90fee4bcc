# Bug 1139: no partial rows while every selected node was down

**Found by** the independent test of the record of requests, run by a model.

**Symptom.** `stats node:worker --step 10m` had no rows, like true zeros.

**Cause.** Without `--until`, the buckets ended with the last covered range, and there was none.

**Fix.** They then end at the present.

**Test.** `buckets_are_partial_if_no_selected_node_answers`.

**Cost.** None.

# Bug 932: in a mixed fleet, a resumed export hid a deleted log

**Found by** the independent test of the fixes to operations, run by a model. About 15,500 of 24,000 traces were `complete`.

**Cause.** An absent digest meant that nothing was lost, and the feature level did not tell the releases apart.

**Fix.** The feature level is 2, and every node sends a digest. A resumed result is `truncated` if a node is below that level, if a digest is absent, or if the last coordinator does not name its query.

**Test.** `upgrades::resumed_export_is_truncated_if_a_node_cannot_check_its_files` in the simulation.

**Cost.** During an upgrade every resumed export is `truncated`, and so is one of an older client.

**Former tests.** Commit 7d099d52 replaced or removed `resumed_export_is_truncated_if_a_node_cannot_check_its_files`.

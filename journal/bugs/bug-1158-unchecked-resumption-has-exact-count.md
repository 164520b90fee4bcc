# Bug 1158: an older client's truncated resumption had an exact count

- **Found by** a model, as a lead from the tests of mixed fleets.
- **Cause.** The fix of bug 932 cleared `count.exact` in the client, so not in one of f0cb4ee.
- **Fix.** The coordinator clears it, and the client's rule is removed.
- **Test.** `upgrades::resumed_export_is_truncated_if_a_node_cannot_check_its_files` in the simulation.
- **Former tests.** Commit 7d099d52 replaced or removed `resumed_export_is_truncated_if_a_node_cannot_check_its_files`.

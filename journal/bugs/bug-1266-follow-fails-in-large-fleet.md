# Bug 1266: `--follow` failed when a node of a large fleet returned

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** With 2,000 long node names it ended with "the query has 90844 bytes".
- **Cause.** The count of the returned node excluded all others by name. The count after a deletion named every node with fewer lines.
- **Fix.** A filter names at most 100 nodes, and more are counted in turn.
- **Test.** `filter_for_any_part_of_a_large_fleet_is_valid`. The count after a deletion on over 100 nodes has no test.
- **Former tests.** Commit 656abe8d replaced or removed `filter_for_any_part_of_a_large_fleet_is_valid`.

# 1862. A limited user can spell out other groups' services from a `deleted` gap

- **Found by** the independent test of access groups and symlinks, run by a model.
- **Symptom.** About 400 queries of `service:PREFIX*` gave a name that only hidden lines had.
- **Cause.** A deleted log's services were those of its index segment, which has files of all groups.
- **Fix.** For a user who lacks one of the node's groups, `service:` rules out no deleted log. Services for each file would need a new index format.
- **Cost.** Such a user has the gaps of their own deleted logs under any `service:` filter.
- **Test.** `gap_does_not_depend_on_another_groups_services` in crates/storage/tests/store/deleted_logs.rs, and `output_of_a_limited_user_does_not_depend_on_another_groups_logs` on a real agent.

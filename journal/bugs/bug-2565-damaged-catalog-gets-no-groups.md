# Bug 2565: peers returned no groups if only `files.state` was lost

- **Found by** the independent test of the fixes of access groups and saved results, run by a model.
- **Symptom.** After both copies of `files.state` were truncated, a user of `default` read 500 of 500 lines of a moved log.
- **Cause.** Only `log-records-v1` decided whether the state was lost.
- **Fix.** A store that opens without a record of any file asks its peers for any record of this state. Of one that the state knows, it uses only the groups.
- **Second fix.** An older, intact `files.state` beside a newer `log-records-v1` would ask for nothing. So a node with named groups syncs it before each list of its files, about 2 s after a change of groups. No query waits for that. No power loss was run, and no test covers the sync.
- **Test.** `store_without_a_state_gets_only_the_groups_of_a_known_record`, and `recorded/damaged_catalog_gets_no_groups.py`.

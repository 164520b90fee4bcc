# 1410. After a loss of state, a moved log of a group is readable without it

- **Found by** the independent test of the recorded bugs, run by a model.
- **Symptom.** After `payments/cards.log` was rotated to `archive/cards.log.1` and the state was lost, a user of `default` read 500 of 500 lines.
- **Cause.** Only the state had the file's origin. The rule for names covered only sources of a directory above.
- **Fix.** A file of unknown origin that has a grouped log's name, and no live file beside it, needs that group too. Denying all files of unknown origin was rejected, since it closes ordinary archives. See [the design](../design/groups-fail-closed.md).
- **Cost.** An ungrouped log's rotation in an `olddir` elsewhere is a gap if a grouped log has its name and the agent did not see it move, until its source states a group. **A file under a neutral name stays an open bug,** with an expected-to-fail test: only a record outside the node could tell its origin.
- **Test.** `without_a_state_only_a_possible_rotation_of_a_grouped_log_needs_its_group` in crates/logfiles/tests/files/access_histories.rs.

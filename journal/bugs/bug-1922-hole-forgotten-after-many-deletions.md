# 1922. After about 500 short-lived logs, a node with a hole is `complete` again

- **Found by** the independent test of capacity, run by a model.
- **Symptom.** After 600 job logs came and went, 200 of 300 lines were `complete` and exact.
- **Cause.** That of [1858](bug-1858-deletions-erase-hole.md), without access groups.
- **Fix.** The same: holes are joined last, and stay holes.
- **Cost.** None.
- **Test.** `many_deletions_change_no_hole_and_no_gap_of_another_group` in crates/storage/tests/store/deleted_logs.rs.

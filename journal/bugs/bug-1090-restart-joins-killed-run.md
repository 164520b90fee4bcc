# Bug 1090: a restart's output joins a killed run

- **Found by** the independent test of the fixes to rotation, run by a model.
- **Symptom.** A traceback was joined to the cut last line of a run two days earlier, and had its time.
- **Cause.** The fix of bug 1040 took a cut at a multiple of 4,096 bytes as proof of a split line, but each kill of a buffered writer ends there.
- **Fix.** That rule is removed.
- **Test.** `line_that_a_kill_has_cut_at_a_block_joins_no_later_output` in crates/storage/tests/rotation/framing.rs.

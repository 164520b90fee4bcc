# Bug 1209: a returned source blocks queries

- **Found by** the independent test of the fixes to identity, run by a model.
- **Symptom.** After a mistyped glob of 19,000 undated files was corrected, the next query took 20 s.
- **Cause.** The fix of bug 1143 searched all identities for each returning file.
- **Fix.** They are looked up by inode and by ID.
- **Test.** `files_that_return_to_a_source_are_listed_in_linear_time` in crates/logfiles/tests/files/lookalikes.rs.

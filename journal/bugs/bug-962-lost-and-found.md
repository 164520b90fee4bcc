# Bug 962: lost+found is a gap

- **Found by** the independent test of the fixes to access, run by a model.
- **Symptom.** An unprivileged agent with logs at the root of a volume was `partial` in every query.
- **Cause.** The fix of 307 took the unreadable `lost+found` for a likely `olddir`.
- **Fix.** It is never searched, as with `**`.
- **Test.** `lost_and_found_is_no_olddir` in crates/logfiles/tests/files/discovery.rs.

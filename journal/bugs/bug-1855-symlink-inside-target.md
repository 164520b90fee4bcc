# 1855. Another user's symlink in the middle of a link's target is followed

- **Found by** the independent test of access groups and symlinks, run by a model.
- **Symptom.** Root's link led through a deploying user's `current`, and returned root's private files.
- **Cause.** `read_link` on a whole path lets the kernel resolve all but the last component, whose owners were never seen.
- **Fix.** `resolve_path` follows one component at a time, and collects the owner of each link. See [the design](../design/symlinks.md).
- **Cost.** See 1856.
- **Test.** `random_links_lead_exactly_to_what_their_owners_may_expose` in crates/logfiles/tests/files/symlinks.rs.

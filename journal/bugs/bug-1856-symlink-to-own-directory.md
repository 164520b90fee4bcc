# 1856. A user's symlink to their own directory exposes other users' files below it

- **Found by** the independent test of access groups and symlinks, run by a model.
- **Symptom.** A link to the user's home returned root's file of mode 0600 in a subdirectory of mode 0700.
- **Cause.** Only the link's own target was checked.
- **Fix.** The links' owners pass to everything below. Each file is checked, and only the checked inode is read. See [the design](../design/symlinks.md).
- **Cost.** About 20 µs for each file behind another user's symlink, in each walk. A third user's log there that not every user can read is now a gap.
- **Test.** `random_links_lead_exactly_to_what_their_owners_may_expose` in crates/logfiles/tests/files/symlinks.rs.

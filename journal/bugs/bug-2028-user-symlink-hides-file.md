# 2028. Another user's symlink hides a file from root's symlink

- **Found by** the independent test of the fixes to access, run by a model.
- **Symptom.** A file that root's symlink leads to was not read. With its real path as a later source it was read, but the gap stayed.
- **Cause.** A walk visited each real directory once, whoever owned the links to it, and reported a denied file before later sources had run.
- **Fix.** A directory is visited again unless an earlier visit had a subset of the link owners. Denied files are reported at the end of the walk, unless another path has led to them and they have the denied source's group.
- **Cost.** One more pass over the entries of such a directory.
- **Test.** `denied_symlink_hides_no_file_that_another_path_may_lead_to` in crates/logfiles/tests/files/symlinks.rs.

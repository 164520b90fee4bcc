# Bug 805: limits on olddirs

- **Found by** the independent test of documented limits, run by a model.
- **Symptom.** An `olddir` with over 5,000 entries, or among over 64 subdirectories, was not read, without a gap.
- **Cause.** Two limits kept the search cheap, and reported nothing.
- **Fix.** Every subdirectory is searched, up to the flagged limits on directories and entries. Its names are parsed only if one has the stem of a selected log. Each listing now costs one `stat` for each such subdirectory.
- **Test.** `an_olddir_is_read_whatever_its_size_and_its_number_of_siblings` in crates/logfiles/tests/files/discovery.rs.

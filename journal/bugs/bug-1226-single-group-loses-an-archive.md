# Bug 1226: an archive needed the default group although all sources had another

- **Found by** the independent test of the last repairs, run by a model.
- **Symptom.** The only group's user got a gap instead of a stopped instance's archive. It was never released.
- **Cause.** The claim that the fix of 1216 adds contested a claim of the same group.
- **Fix.** It is made only if a source with other groups selects files in the same directories (see bug 1231).
- **Test.** `access::sources_of_one_group_contest_no_archive`.

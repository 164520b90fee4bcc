# Bug 1257: a restored index overrides the state

- **Found by** the independent test of the operator's tools, run by a model.
- **Symptom.** After `cp -r` of an older index directory, a renamed log lost its access group, and undated lines their times.
- **Cause.** Of the state and its copy in the index directory, the one with the later modification time won.
- **Fix.** The copy must also have seen a later change of a log. One of an earlier release must have seen no earlier one.
- **Rejected.** Always preferring the state's own file. The copy is newer after a failed write, or if only the state was restored.
- **Test.** `the_copy_of_the_state_is_used_only_if_it_has_later_changes` in crates/logfiles/tests/files/access.rs.

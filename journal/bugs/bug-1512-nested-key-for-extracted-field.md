# Bug 1512: with the index, `stats --by` read a nested JSON key for a field of `extract`

- **Found by** the independent test of storage, run by a model.
- **Symptom.** All 12,500 events were in the group `app`, from `"db":{"user":"app"}`, while `user:app` counted 0.
- **Cause.** The shortcut for a field without a column took the only occurrence of its name as a key, at any depth.
- **Fix.** Only a key of the outermost object counts. Any other line is parsed.
- **Test.** `only_an_unambiguous_string_is_read` in crates/storage/src/query/blocks/json_member.rs.

# Bug 102: no link poisons cache

- **Found by** the independent test of the index, run by a model.
- **Symptom.** After one `--no-link` query, the same steps counted an exact 0 for everyone.
- **Cause.** A cached tuple has a rank that depends on the ID fields, which the key lacked.
- **Fix.** The key has a hash of all ID fields. The other caches have not been audited yet.
- **Test.** `links::a_query_without_links_changes_no_later_answer`.
- **Cost.** Such queries no longer share entries.

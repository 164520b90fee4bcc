# Bug 1866: idle followers rotate people's queries out of the audit log

- **Found by** the independent test of access, run by a model.
- **Symptom.** Each follower writes two records of 241 bytes a second on every node. At that rate, ten leave 1 to 2 hours of history at the default size.
- **Cause.** `write_audit_event` writes each poll to `queries.ndjson`.
- **Status.** Open. One record for each follower, or a file of their own, was proposed. No attempt at a fix is recorded.
- **Test.** `access/followers_displace_audit_records.py` is expected to fail.

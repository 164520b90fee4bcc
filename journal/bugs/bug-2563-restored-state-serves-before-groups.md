# Bug 2563: a restored state served queries before its groups returned

- **Found by** the independent test of the fixes of access groups and saved results, run by a model.
- **Symptom.** During the agent's start, a user of `default` counted 50 of 50 lines of a moved log that was newer than the snapshot.
- **Cause.** Only a node without a state waited for its first pongs. A snapshot looks like an ordinary restart until then.
- **Fix.** A limited user's query waits for them after every start.
- **Cost.** One round of pings after a start, and at most 3 s if a peer is silent. Other users do not wait.
- **Test.** `recorded/restored_state_serves_before_groups.py`.

# Bug 2308: a pool's agent wrote its deleted key again

- **Found by** the independent test of the membership fixes, run by a model.
- **Symptom.** An image whose state directory had been emptied held the builder's key.
- **Cause.** The retry of a failed write (the fix of 1596) also created an absent file.
- **Fix.** It only replaces an existing file.
- **Cost.** None.
- **Tests.** `operations/agent_writes_deleted_credential_again.py`.

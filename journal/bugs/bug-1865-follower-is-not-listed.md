# Bug 1865: `insitu queries` does not list a follower, so `cancel` has no ID for it

- **Found by** the independent test of access, run by a model.
- **Symptom.** A follower was in 0 of 20 listings. Only a revocation ends it.
- **Cause.** Each poll is a query of a few milliseconds, and `queries` lists only open sessions.
- **Status.** Open. No attempt at a fix is recorded.
- **Test.** `access/follower_is_not_listed.py` is expected to fail.

# Bug 1599: the members of a removed pool expired without a warning

- **Found by** the independent test of operations, run by a model.
- **Symptom.** No result, status or command mentioned that their certificates were no longer renewed.
- **Cause.** The notice of an expiry needed the pool's `certificate_lifetime`.
- **Fix.** `init` warns, and `status` and the results do as for a fixed node. Renewal was rejected: the pool is removed when its token has leaked, and its lifetime is no longer known.
- **Tests.** `operations/removed_pool_expires_without_notice.py`.

# Bug 1596: a pool's agent did not restart on a full disk

- **Found by** the independent test of operations, run by a model.
- **Symptom.** After any change of the inventory, it exited with "No space left on device". A running one discarded its renewed certificate.
- **Cause.** Both treated the file as the only copy.
- **Fix.** The start keeps the earlier files and warns, and the agent applies the newer settings before it answers. A renewed certificate is used at once, and stored when that is possible.
- **Cost.** Settings that need a restart stay the old ones.
- **Tests.** `operations/pool_agent_exits_on_full_disk.py`.

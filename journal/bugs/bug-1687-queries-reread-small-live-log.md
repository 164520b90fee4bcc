# Bug 1687: every query reads about 13 MB of each node's logs for minutes after a rotation

- **Found by** the independent test of the limits on 128 machines, run by a model.
- **Symptom.** Even `fields`, which the index answers, read 1.7 GB on the fleet, 4 minutes after a rotation.
- **Cause.** While a live log is small, each query reads all of it to check for edits.
- **Status.** Open. The check takes 13 ms for 40 MB on tmpfs. It stays, since no sound way to skip it was found. [deferred-check.md](../design/deferred-check.md) has the rejected options.
- **Test.** `traces/query_rereads_small_live_log.py` is expected to fail.

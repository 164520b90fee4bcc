# Idle connections to `metrics_listen` block an agent

- **Found by** the independent test of access, run by a model.
- **Symptom.** 1,100 connections that had sent one line took all the agent's descriptors, so no query reached it.
- **Cause.** The listener had no timeout, and no limit on connections.
- **Fix.** As for bug 1860, with a limit of 64 connections.
- **Cost.** A client that keeps a connection idle for over 2 minutes opens a new one.
- **Test.** `connections::tests` in crates/server, and `access/idle_metrics_connections_block_agent.py` of tests/reproductions.

# Idle connections block `serve`

- **Found by** the independent test of access, run by a model.
- **Symptom.** 1,100 connections that had sent one line and no token took all its descriptors, for as long as they stayed open.
- **Cause.** The listener had no timeout, and no limit on connections.
- **Fix.** One acceptor serves both listeners (crates/server/src/connections.rs). A connection without an authenticated request under way is closed 20 s after its start, or 120 s after its last request. At the limit, the idle one that is nearest to that is closed. `serve` also raises its limit of open files.
- **Cost.** A client that keeps a connection idle for over 2 minutes opens a new one.
- **Test.** `connections::tests` in crates/server, and `access/idle_connections_block_serve.py` of tests/reproductions.

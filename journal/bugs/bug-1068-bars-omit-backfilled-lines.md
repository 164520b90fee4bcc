# Bug 1068: the bars of `all` omitted backfilled lines

- **Found by** the independent test of the clients, run by a model.
- **Cause.** The axis began at the oldest time of `status`, which lags behind the indexer.
- **Fix.** It begins no later than the `before_oldest_log` gaps of the result end.
- **Test.** "with since `all`, the bars have the lines that the status does not know yet" in crates/server/tests/windows.test.js.

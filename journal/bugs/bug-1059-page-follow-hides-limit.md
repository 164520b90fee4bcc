# Bug 1059: the page's Follow hid its limit

- **Found by** the independent test of the clients, run by a model.
- **Cause.** The note used the count of the first revision, which lacked a slow node.
- **Fix.** It uses the final count, and states the limit also if that count is not exact.
- **Test.** "Follow states its limit if a node was not counted" in crates/server/tests/windows.test.js.

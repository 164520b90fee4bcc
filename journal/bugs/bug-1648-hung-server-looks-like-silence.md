# Bug 1648: Follow and Fleet do not notice a `serve` that hangs

- **Found by** the independent test of the web UI's results, run by a model.
- **Symptom.** With `serve` stopped for 75 s, Follow said `Following` over a still list, and Fleet `0 with problems`.
- **Cause.** No request had a timeout, since a query may wait for a node.
- **Fix.** After 2 s of silence the page asks for a static file, and shows a banner if that takes 5 s. So a follower of a quiet log may send one small request every 2 s.
- **Test.** `crates/server/tests/outages.test.js`.

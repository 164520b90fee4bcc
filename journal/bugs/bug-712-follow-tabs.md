# Bug 712: six Follow tabs hung the seventh

- **Found by** the independent test of the web UI in Chromium, run by a model.
- **Symptom.** The seventh tab did not load.
- **Cause.** Over HTTP/1.1 a browser has six connections to a server, and each follower holds one.
- **Fix.** Followers share four Web Locks. A further one says that it waits, and starts when a lock is free. HTTP/2 needs no limit.
- **Rejected.** A WebSocket, which would be a new interface.
- **Test.** `follow.test.js`: "followers leave connections for other tabs, and take turns". HTTP/2 was not tested.
- **Cost.** Without TLS, at most four tabs of a browser follow at once.

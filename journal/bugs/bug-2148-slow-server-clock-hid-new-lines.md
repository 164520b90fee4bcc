# 2148: a server clock that was behind hid the newest lines

- **Found by** the second independent test of clients and connectors, run by a model.
- **Symptom.** `COMPLETE, 0 lines` for 10 errors of 20 s ago.
- **Cause.** The page's end is the server's `now`. Later lines were compared only with the agents' snapshot.
- **Fix.** If the snapshot is over 1 s later than that end plus the time that has passed in the browser, and there are later lines, the snapshot becomes the end. That search now waits for every node that the page's result has.
- **Cost.** Such a page runs its query twice.
- **Tests.** crates/server/tests/ends.test.js.

# 2151: Export did nothing after the session's end

- **Found by** the second independent test of clients and connectors, run by a model.
- **Symptom.** No file and no message.
- **Cause.** The 401 loaded the page again.
- **Fix.** An export's 401 leaves the page, which reports the failure.
- **Cost.** None.
- **Tests.** crates/server/tests/session-end.test.js.

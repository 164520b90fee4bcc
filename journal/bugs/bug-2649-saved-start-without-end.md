# Bug 2649: with `serve --from`, a start without an end makes the page `PARTIAL`

- **Found by** the independent test of clients and connectors, run by a model.
- **Symptom.** The page showed `PARTIAL 0/N nodes`, where the command is `complete`.
- **Cause.** The page sent `until=now`, which the file does not cover.
- **Fix.** A start before the file's end gets that end. Jaeger's `/api/services` on a saved result, which the same test saw with a warning, is unchanged.
- **Test.** `crates/server/tests/saved-start.test.js`.

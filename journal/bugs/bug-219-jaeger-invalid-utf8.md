# Bug 219: Jaeger's `line` replaced bytes silently

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** A Latin-1 `Müller` had U+FFFD, with no mark.
- **Cause.** `from_utf8_lossy`.
- **Fix.** Such a log record also has `line_base64`, as NDJSON has `text_base64`.
- **Test.** `api.test.js`: "Jaeger's API has the exact bytes of a line that is not UTF-8".

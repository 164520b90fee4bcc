# 2145: nginx buffered revisions and followed lines

- **Found by** the second independent test of clients and connectors, run by a model.
- **Symptom.** No first answer beside a stalled node, and followed lines up to 16 s late.
- **Cause.** nginx buffers an HTTP/1.0 upstream's response by default.
- **Fix.** Streamed results have `X-Accel-Buffering: no`.
- **Cost.** None. The 502 of a long link with sign-in remains, as 2262.
- **Tests.** connectors/proxy_buffers_streamed_results.py, which needs nginx. crates/server/tests/proxy.test.js checks the header.

# A Jaeger search takes `serve` to 3.3 GB

- **Found by** the independent test of the limits, run by a model.
- **Symptom.** `/api/traces?limit=1500` on traces of 900 lines passed the chart's 2 GiB. So did Loki's `query_range` on long lines.
- **Cause.** `collect_records` held whole results, whose limits counted traces and lines. A search also held the candidates that it then rejected, and nothing limited concurrent requests.
- **Fix.** The records of one response may have 128 MiB, and those of all responses 256 MiB, until they are written. Past that the query is interrupted, and the result is truncated with the limit as its reason. Rejected candidates take no memory. The script's `serve` peaks at 649 MB.
- **Cost.** A response of over about 250,000 usual lines is truncated. `/api/v1` streams, and has no such limit.
- **Test.** `request_limits::tests` in crates/server, and `limits/jaeger_search_exhausts_memory_of_serve.py` of tests/reproductions.

# 1546: `/api/dependencies` returned estimates as counts

- **Found by** the independent test of the connectors, run by a model.
- **Symptom.** Of 240,000 traces it had 2 of 13 edges, without a flag.
- **Cause.** It dropped `Edge::is_estimated` and `count.estimate`.
- **Fix.** An estimate is a caveat, which the response has in `warnings`, and each edge has `estimated`. `Insitu-Count` of a sampled graph is the estimate. It is not in `errors`, which would make every graph of a large fleet look like a failure.
- **Cost.** Jaeger's UI shows neither member.
- **Tests.** tests/reproductions/scripts/connectors/jaeger_dependencies_hide_estimate.py.

# Six span queries keep every other pattern waiting

- **Found by** the second independent test of the limits, run by a model.
- **Symptom.** Beside six `--sort duration`, the flagship took 9 to 19 s in place of 0.1 s.
- **Cause.** Each held 16 MiB on every owner for a round of up to half of its timeout. Six took all 96 MiB of the memory for joins.
- **Fix.** The later pages of span queries [take turns in two thirds of that memory](../design/short-queries-beside-broad-ones.md#span-queries).
- **Cost.** An owner evaluates four full pages at a time, in place of six.
- **Test.** `limits/span_queries_starve_short_patterns.py` in tests/reproductions.

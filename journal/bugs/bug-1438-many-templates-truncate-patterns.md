# Bug 1438: `patterns` is `truncated` past 100,000 templates, which an hour of one busy node can have

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** The result is `truncated`, although ten templates have most of the lines.
- **Cause.** Past that limit a count can be too low, as one was by 32, so the whole result is flagged. See [causes.md](../design/causes.md).
- **Status.** Open. A bound for each row was proposed. No attempt at a fix is recorded.
- **Test.** `recorded/many_templates_truncate_patterns.py` is expected to fail.

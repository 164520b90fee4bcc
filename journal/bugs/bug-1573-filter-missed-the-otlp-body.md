# In OTLP JSON, `| json | body_stringValue=…` found nothing

- **Found by** the independent test of connectors, run by a model.
- **Symptom.** The entry had the label, and the filter returned no line.
- **Cause.** Agents have no field of that name in that format.
- **Fix.** Agents compute the label with the parser that builds the entries.
- **Cost.** See [one implementation of a label](../design/loki-labels.md).
- **Test.** `connectors/loki_filter_misses_otlp_body.py` of tests/reproductions.

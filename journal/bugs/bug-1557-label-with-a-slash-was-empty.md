# A label with a slash selected nothing

- **Found by** the independent test of connectors, run by a model.
- **Symptom.** `{topology_kubernetes_io_zone="eu-1a"}` gave an empty 200.
- **Cause.** `StreamLabels` kept only the sanitized name, which is no spelling of the field.
- **Fix.** It maps each label to its field.
- **Cost.** None.
- **Test.** `connectors/loki_label_with_slash_is_empty.py` of tests/reproductions.

# 1570: Jaeger's API ignored `$INSITU_STALL_TIMEOUT`

- **Found by** the independent test of the connectors, run by a model.
- **Symptom.** With a stall timeout of 20 s, a node that paused for 3 s was missing from a trace.
- **Cause.** Its requests had the built-in options, and not those of a command without flags.
- **Fix.** They have the options of Loki's requests.
- **Cost.** None.
- **Test.** tests/reproductions/scripts/connectors/jaeger_ignores_stall_timeout.py.

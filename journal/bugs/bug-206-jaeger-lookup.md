# Bug 206: jaeger lookup

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** Jaeger's lookup returned one of an ID's traces.
- **Cause.** Its limit was 1.
- **Fix.** It returns up to 6,400, and is `truncated` past that.
- **Test.** `links::jaegers_lookup_has_every_trace_of_an_id_with_the_configured_links`.
- **Cost.** Larger responses.

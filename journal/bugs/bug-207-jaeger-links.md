# Bug 207: jaeger links

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** Jaeger's API ignored `link` in client.toml.
- **Cause.** Only `run_query` applied the default links.
- **Fix.** Both call `add_default_links`.
- **Test.** `links::jaegers_lookup_has_every_trace_of_an_id_with_the_configured_links`.
- **Cost.** Its queries run the link rounds.

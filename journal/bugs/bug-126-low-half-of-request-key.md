# Bug 126: With `--no-link`, the join and the fetch disagreed on a 64-bit ID

Found by the independent test of traces, run by a model.

**Symptom.** 55 matches for 53, and `unknown-` traces in a `complete` result.

**Cause.** A lone request ID is a key under `--no-link`. The fetch linked its low half, but the search for pairs read only events with a trace ID.

**Fix.** Both read the events with either kind of key.

**Test.** End to end: `without_links_a_request_id_has_its_low_half_in_the_join_and_in_the_timeline`.

**Cost.** With `--no-link`, a step that matches 64-bit IDs also reads the events with a lone request ID.

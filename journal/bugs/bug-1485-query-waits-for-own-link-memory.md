# Past 2 million IDs within the margin, a query waits for its own memory

- **Found by** the independent test of the limits, run by a model.
- **Symptom.** `{started} and not {served}` over 6 minutes ran until any timeout, and named the gateway `missing`.
- **Cause.** A negated step reads the margin, so no window made its IDs fit. With 300,000 events, the other step was too frequent for the plan that links only its traces. Each shorter window then waited 15 s
  for memory that the query itself held.
- **Fix.** Past a node's limit, that plan takes a step of up to 500,000 events, whose links it asks for in pages. If it has too many links, the window is shortened. A query frees its own link memory before it waits (bug 1683).
- **Cost.** Up to about 75 MB on the coordinator, which is not reserved.
- **Test.** `limits/link_budget_search_runs_until_timeout.py` in tests/reproductions.

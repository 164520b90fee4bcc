# `--from` ignored other readings

- **Found by** the independent test of traces, run by a model.
- **Symptom.** Two `possible` traces became one `certain` one, and `took>1s` on numbers without a unit was `complete`.
- **Cause.** The store gave each event no alternatives, and never looked for ambiguous values.
- **Fix.** Alternatives are saved. `saved/snapshot/doubts.rs` compares the readings, and checks units, commas and repeated keys, with the code of a node's logs. Saved `ambiguous` gaps also make matches `possible`.
- **Cost.** A query with a comparison or a sum parses the file twice.
- **Test.** `traces/saved_result_drops_other_readings.py` of tests/reproductions, and `saved_results::random_queries_on_a_saved_result_equal_those_on_the_cluster`.

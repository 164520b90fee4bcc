# Bug 1344: an agent without an index saw no deletion between queries

- **Found by** the independent test of the operator's tools, run by a model.
- **Symptom.** With `index.enabled = false`, retention left 100 false `certain` absences.
- **Cause.** Only the indexer and the queries of unlimited users recorded listings.
- **Fix.** The agent's periodic listing of services does too.
- **Test.** `agent_without_an_index_records_a_deletion_before_any_query`.
- **Cost.** Such an agent reads the head of each file once, without a query.

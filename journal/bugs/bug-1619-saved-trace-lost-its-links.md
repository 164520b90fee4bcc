# `--from` split a trace that a configured request ID links

- **Found by** the independent test of traces, run by a model.
- **Symptom.** A pattern with 10 matches found none in its own result, and half a timeline was `whole`.
- **Cause.** Request IDs came from an automatic parse, and `whole` depended only on the trace's ID.
- **Fix.** Each event keeps its request ID. For an older file it is restored from the trace's `ids`. A timeline with fewer events than were saved is not `whole`.
- **Cost.** See [what a saved result keeps](../design/saved-evidence.md).
- **Test.** `traces/saved_result_splits_linked_trace.py` of tests/reproductions, and `saved_results::random_queries_on_a_saved_result_equal_those_on_the_cluster`.

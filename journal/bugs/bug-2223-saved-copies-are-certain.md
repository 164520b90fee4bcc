# Bug 2223: with `--from`, two copies of a record were a certain `times 2`

- **Found by** the generated test of saved results.
- **Symptom.** A record in `app.log` and in `warnings.log` was a `possible` match on the cluster, and a `certain` one in the file.
- **Cause.** The saved store gave each event its saved service as its own, also one that came from the file's name. Two different services rule out a copy. It was first blamed on missing evidence in the file.
- **Fix.** A service that the line does not have is its source's.
- **Cost.** A service that only the source's `pattern` reads from the line no longer rules out a copy in a file, so such a match is `possible`.
- **Test.** `traces/saved_copies_are_certain_repetitions.py` of tests/reproductions, and `random_queries_on_a_saved_result_equal_those_on_the_cluster`, which no longer exempts such matches.

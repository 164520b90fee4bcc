# Bug 2660: a saved search had no clock for a fast node's newest lines

- **Found by** the independent test of clients and connectors, run by a model.
- **Symptom.** With the coordinator 60 s ahead, the reverse order of two events was `certain` in a saved search without `--until`.
- **Cause.** The bounds of 2564's fix ended with the coverage, at the earliest snapshot. The fast node's newest lines lay after that.
- **Fix.** The bounds also cover every saved line.
- **Test.** `connectors/saved_search_drops_clock_of_newest_lines.py`.

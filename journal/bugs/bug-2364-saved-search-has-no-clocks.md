# Bug 2364: a saved search had no clocks

- **Found by** the independent test of saved results, run by a model.
- **Symptom.** With a clock that was measured as 5 s behind, `--from` counted 0 for the true order, and the reverse was `certain`.
- **Cause.** Only patterns and lookups measured offsets, and only their timelines brought them to the client.
- **Fix.** A search measures them too. A node reports its own if it exceeds half the bound, or if its clock was stepped. The summary has them, and a bound other than 500 ms. With such an offset, `--from` took each other clock to be within the bound of the coordinator's, which caused [2564](bug-2564-saved-search-bounds-unmeasured-clock.md).
- **Rejected.** All offsets in each summary: 2,000 entries for a page of 20 lines.
- **Cost.** The first call of a search carries an offset. Healthy replies and summaries are unchanged. In a file with such an offset, two other nodes' events must be twice the bound apart for a `certain` order.
- **Left.** A follower's output and a search with agents of 0.4.0 have no offsets.
- **Test.** `traces/saved_search_ignores_measured_clocks.py` of tests/reproductions.

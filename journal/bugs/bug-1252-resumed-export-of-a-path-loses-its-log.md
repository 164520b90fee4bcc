# Bug 1252: a resumed export of a `path:` lost a rotated log

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** A paused export returned and counted 8,064 of 150,000 traces. Their node was `complete`, and only an unrelated one was missing. A search had a false `gone` gap.
- **Cause.** The resumed query tested the new name. And the client took any `partial` status for the reason of missing matches.
- **Fix.** The saved bounds have each file's path, which the resumed filters test. A search with `path:` saves bounds too. Only a node that was lost after the count, or a `gone` gap, explains missing traces.
- **Cost.** The bounds take about 60 bytes more for each file.
- **Test.** `resumption::resumed_export_tests_the_paths_of_its_first_snapshot` and `resumption::gap_of_the_first_count_explains_no_missing_match_of_a_resumed_export`.

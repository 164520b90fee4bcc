# Bug 1064: `--margin all` understated the range of timelines

- **Found by** the independent test of answers, run by a model.
- **Symptom.** With `--until T --margin all`, `coverage.timelines.to` was T, although timelines had later events.
- **Cause.** NDJSON output ends every unbounded range with the query's window.
- **Fix.** If the window has an end and the timelines' range has none, the coordinator ends that range at the latest snapshot.
- **Test.** `links::coverage_of_timelines_contains_their_events_with_an_unbounded_margin`.

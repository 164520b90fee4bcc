# Bug 417: a lookup allows other traces (open)

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** While a signed `trace ID` runs, a compromised coordinator or relay can fetch other traces whose IDs it knows.
- **Cause.** With linked IDs, the traces and members of a lookup follow from other nodes' pairs, which a node cannot check.
- **Fix.** None. Any ID can be a request ID whose trace another node has logged, so a guard for default lookups needs pairs that nodes sign. A guard for `--no-link` alone looks possible, and was not attempted.
- **Test.** `known_issue_417_lookup_allows_another_trace` in crates/cluster/src/operators/fetch_traces.rs, expected to fail.

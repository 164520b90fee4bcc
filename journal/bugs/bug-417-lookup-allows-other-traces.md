# Bug 417: a lookup allows other traces (partly open)

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** While a signed `trace ID` runs, a compromised coordinator or relay can fetch other traces whose IDs it knows.
- **Cause.** With linked IDs, the traces and members of a lookup follow from other nodes' pairs, which a node cannot check.
- **Fix.** With `--no-link`, a lookup of an ID that is no 64-bit ID may again fetch no other trace by its name, and no 64-bit ID but its own low half. Otherwise any ID can be a request ID whose trace another node has logged, so a guard for default lookups needs pairs that nodes sign.
- **Test.** `lookup_without_links_allows_only_its_own_trace` in crates/cluster/src/leaf/trace_lines.rs, and there `known_issue_417_lookup_allows_another_trace`, expected to fail.
- **Why signed pairs do not close it.** The compromised coordinator is a node, and every node's logs are a source of pairs. It can log a line with the looked-up ID as a request ID and any trace ID, and sign that pair truthfully.
  The honest answer to the lookup then includes that trace, so no check on another node can refuse the fetch. Only `--no-link`, or pairs from a trusted subset of nodes, would limit it. The second would lose the lines that the other nodes link.
- **Demonstration.** In `linked_ids::pair_of_the_coordinator_adds_a_trace_to_a_lookup` in the simulation, a node has the same logs and gets the same signed request in two runs. Only a line on the coordinator differs,
  and the right answer has that node's line in one run and not in the other. So the guard of 0.2.0 cannot return for default lookups.

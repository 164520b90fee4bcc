# 2063: any loss could halve a pattern's alert count

- **Found by** the independent test of the fixes to caveats, run by a model.
- **Symptom.** With an unrelated node down, 10 paired and 10 unpaired requests counted as 10, and `count > 15` did not fire.
- **Cause.** The fix of 1541 took each unpaired match for a possible part of any other match.
- **Fix.** A service that logs the pair of a trace's request itself would have done so for a further request of that trace. So a match with a pair from a service of each unpaired request is counted beside them. Matches that only clock skew makes `possible` are no longer left out beyond the number of unpaired ones. The evidence is the timelines of the newest 200 matches.
- **Second fix.** If the unpaired requests are those of a service that logs no trace ID (`--two-services`), the answering nodes have the same lines as when a node with further pairs is lost. The baselines of earlier evaluations now decide that: a trace that has a pair is counted beside them, unless a lost node had pairs.
- **Tests.** tests/reproductions/scripts/connectors/alert_count_halves_in_unrelated_outage.py. The rule `requests` in crates/insitu/tests/end_to_end/caveats.rs has the lost pairs.

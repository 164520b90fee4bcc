# 1547 and 1548: a rebuilt node's lost logs were in no coverage

- **Found by** the independent test of the connectors, run by a model.
- **Symptom.** After a node returned with an empty disk, an absence alert fired with 10 `possible` matches (1547). A timeline with 1 of 2 events was `whole`, and Loki's API returned an empty 200 (1548).
- **Cause.** The time between the node's enrolment and its new state reached only the evaluation of absences.
- **Fix.** The node gets [its earlier list of files from its peers](../design/log-records.md), and reports the time of what it lacks as a `deleted` gap, which every output shows.
- **Cost.** See the design.
- **Tests.** tests/reproductions/scripts/connectors/absence_alert_fires_after_rebuild.py and rebuilt_node_leaves_timeline_whole.py, and `each_output_shows_a_rebuilt_node` in crates/insitu/tests/end_to_end/caveats.rs.

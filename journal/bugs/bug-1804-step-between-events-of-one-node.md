# Bug 1804: `within` ignored a step between two events of one node

- **Found by** the independent test of networks and clocks, run by a model.
- **Symptom.** A clock was corrected by 3 s between two retries. All 20 true matches were missing, or with a step back, 20 false ones were `certain`.
- **Cause.** Two events of one node were always as far apart as logged.
- **Fix.** A node's first reply lists the runs between its six largest steps of 10 ms or more. The time between two of its events is widened by the steps that can lie between them, in `then`, `within`, `after` and `duration`. The file's order excludes the runs that it contradicts.
- **Rejected.** The change of the node's measured offset also holds the coordinator's small steps, and is absent on a detour, so the count would depend on the coordinator. Subtracting the step exactly would be wrong for a pause that no peer has confirmed.
- **Cost.** A match across a step is only `possible`, and so is one within the times that the clock has shown twice, if the step can decide it. `span_duration` and timelines still take one node's times as logged, and so does an owner of 0.4.0.
- **Tests.** `step_between_the_events_of_one_node_hides_no_match_and_makes_no_false_one_certain`, `steps_and_slews_between_two_events_of_one_node_change_no_verdict_to_a_wrong_one`, `step_between_two_events_of_one_node_hides_no_match` in the simulation, and the script.

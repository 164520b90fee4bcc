# Bug 2006: a late node with idle logs was partial under a coordinator of 0.4.0

- **Found by** the independent test of answers, run by a model.
- **Symptom.** 23 of 23 queries with a pause of one upgraded agent had a `version` gap, although no file had grown.
- **Cause.** The node could not confirm the query's age, so it stated none, which that coordinator takes for a node that has kept its late lines.
- **Fix.** A late node whose files have not grown states that it has dealt with them.
- **Cost.** None. An agent of 0.4.0 behind a late, upgraded relay still has that gap.
- **Tests.** `late_node_with_idle_logs_needs_no_age_from_its_caller` in the simulation, and the script.

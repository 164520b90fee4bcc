# Bug 1258: an absence was certain in the time of a deleted log

- **Found by** the independent test of the record of requests, run by a model.
- **Symptom.** A busy node deleted its oldest rotation, so its logs reached back less far than another node's. `{started} and not {charged}` had 300 `certain` matches for a true 0.
- **Cause.** The time before a stream's oldest log costs no certainty, since a new stream also starts late. The agent forgot that it had listed a file for that time.
- **Fix.** `storage/src/deleted_logs.rs` records the times of each generation that leaves the listing, in `files/deleted-logs-v1` of the state directory. An entry ends when the generation returns, or a rewrite replaces it (bug 1351). A node reports those times, and the margin around them, in the first round of a pattern with an absence. An absence is `possible` if the trace's steps overlap one, give or take the skew.
- **Test.** `absence_is_not_certain_in_the_time_of_a_deleted_log`, which also checks a late stream, a rename, later matches, a restart and a restored file.
- **Rejected.** Treating every `before_oldest_log` gap as missing data: each new pod would cost all certainty. Making the node `partial`: retention is no fault. Ruling a deleted log out by its file's service alone: a line's own field overrides that (see bug 1329).
- **Deletions without an agent.** `files/listed-logs-v1` stores the listing whenever its files change, and at a stop or reload. A file that the next agent lacks is deleted, unless a pattern of its source has left the config. If it was live, it also stands for the time since it was stored. Tests: `absence_is_not_certain_after_a_deletion_while_the_agent_is_down`, `rotation_while_the_agent_is_down_costs_no_certainty`.
- **Limit.** Agents before 0.3.0 neither report nor apply these times (bug 1346).
- **Rebuilt nodes.** The inventory signs when each node was added, and the node stores when its record began: the creation of its state, or the latest start of a stream then. Absences between the two are `possible`. A first install on older logs has no such time.
  A new node without logs has the minutes until its first start. With the whole margin, each autoscaled node would cost an hour of certainty, so that time is widened by at most its own length. Test: `absence_is_not_certain_after_a_node_is_rebuilt_without_its_logs`.
  That missed nodes that 0.3.0 or `insitu local` had enrolled, images with old lines, and nodes that kept one older log: the independent test of the recorded faults, run by a model, got 200 `certain` absences for a true 10 in each.
  The node's disk cannot tell, so [its peers keep its list of files](../design/log-records.md). Tests: the three scripts of 1258 in tests/reproductions, and `absence_is_not_certain_after_a_node_without_an_enrolment_is_rebuilt`.
- **Cost.** True absences in such a time, or within the margin before it, are only `possible`, which is frequent where pods are deleted all the time. Such a query sends tuples instead of presence sets. Each listing updates one map entry per file. Two optional protocol fields.
- **Follow-up.** A review found that a stream that could not be listed counted as deleted. It no longer does. That race has no test.

# Bug 1258: an absence was certain in the time of a deleted log

- **Found by** the independent test of the record of requests, run by a model.
- **Symptom.** A busy node deleted its oldest rotation, so its logs reached back less far than another node's. `{started} and not {charged}` had 300 `certain` matches for a true 0.
- **Cause.** The time before a stream's oldest log costs no certainty, since a new stream also starts late. The agent forgot that it had listed a file for that time.
- **Fix.** `storage/src/deleted_logs.rs` records the times of each generation that leaves the listing, in `files/deleted-logs-v1` of the state directory. An entry ends when the generation returns, and is cut where a new file of its stream starts, as after a rewrite. A node reports those times, and the margin before them, in the first round of a pattern with an absence. An absence is `possible` if the trace's steps overlap one, give or take the skew.
- **Test.** `absence_is_not_certain_in_the_time_of_a_deleted_log`, which also checks a late stream, a rename, later matches, a restart and a restored file.
- **Rejected.** Treating every `before_oldest_log` gap as missing data: each new pod would cost all certainty. Making the node `partial`: retention is no fault. Ruling a deleted log out by `service:`: a line's own field overrides its file's service.
- **Limit.** A log that was deleted while no agent ran, or before the node was rebuilt, counts as a stream that starts late: `known_issue_1258_log_is_deleted_while_its_agent_is_down`. A rebuilt node has no record of its logs. Storing the times of all listed files would cover the other case, and was not tried: it must tell a deletion from a source that was removed from the config. Agents before 0.3.0 neither report nor apply these times.
- **Cost.** True absences in such a time, or within the margin before it, are only `possible`, which is frequent where pods are deleted all the time. Such a query sends tuples instead of presence sets. Each listing updates one map entry per file. Two optional protocol fields.
- **Follow-up.** A review found that a stream that could not be listed counted as deleted. It no longer does. That race has no test.

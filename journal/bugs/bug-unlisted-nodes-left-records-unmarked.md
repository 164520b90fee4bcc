# A client whose inventory conflicted left the records unmarked

- **Found by** a model's review of the code for the causes of the open bugs.
- **Symptom.** The summary named the nodes that the coordinator's inventory lacked, but rows were not `partial`, timelines were `whole`, and absences were `certain`.
- **Cause.** The client learned of those nodes only from the summary, after the records.
- **Fix.** A coordinator also sends its inventory in a conflict. If that lacks a node, the client marks each row and timeline, and makes each match `possible`.
- **Cost.** One inventory for each query until `insitu node pull`. Through a coordinator of 0.4.0, only the summary is marked, and so it is for the templates of `--new-since`.
- **Test.** `change_from_a_restored_directory_while_no_agent_runs_drops_no_node` in crates/insitu/tests/end_to_end/operations/membership.rs.

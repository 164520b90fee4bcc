# Bug 418: a replay after a restart (partly open)

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** A restarted agent served a signed query again. A large region's gateway can ask nodes outside its part of the tree.
- **Cause.** The record of served queries was only in memory. Such a gateway gets the query's key, since it hedges its relays itself.
- **Fix.** The record is written to the state directory at most once a second. A query that was running at the stop, or ended in the second before it, is still forgotten. Refusing all queries signed before the start was rejected, since it would lose healthy nodes to a client's clock. The gateway's key is unchanged: limiting it needs a new kind of permit, which was not attempted.
- **Test.** `a_restarted_node_does_not_serve_an_ended_query_again` in crates/insitu/tests/end_to_end/operations/access.rs. `known_issue_418_query_that_ran_at_a_restart_is_not_served_again` is expected to fail. The gateway has no test.

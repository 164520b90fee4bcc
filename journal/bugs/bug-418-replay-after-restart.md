# Bug 418: a replay after a restart, and a gateway's key

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** A restarted agent served a signed query again. A large region's gateway could ask nodes outside its part of the tree.
- **Cause.** The record of served queries was only in memory. Such a gateway got the query's key, since it hedges its relays itself.
- **Fix.** An agent appends each query to a file while its first scan runs, and the reply waits for that. A gateway gets a key of its own, with a certificate of the query's key that names the gateway. A node accepts that key's permits only in the gateway's region.
- **Failed attempts.** Writing the ended queries once a second forgot those that were running. Refusing all queries signed before the start would lose healthy nodes to a client's clock. A permit for each node of the region would cost a signature per node in every query.
- **Second fix.** The write has no `fsync`, so a power loss or a full disk lost the record. A node whose file is older than the machine's boot now refuses the queries that were signed before the boot. One that cannot write deletes the file, and a later start without it refuses those signed before that start.
  The bound is stored, and ignored while it lies in the future, since a clock can be far ahead at a boot. An `fsync` was rejected: every query would wait for the slowest disk of the fleet, and commit the file system's journal on each server.
  Only in those two cases does a client whose clock is behind lose the node, as `unreachable`, and only until that difference has passed. A disk that hangs until the agent is killed, or a state directory that is read-only, still leaves no record.
- **Cost.** One append per query and node. A node that restarts in a first round is `unreachable` for that query. In a large region with agents of f0cb4ee, those refuse a hedged relay's permit, and the coordinator then calls them on another route.
- **Tests.** `start_refuses_only_the_queries_whose_record_may_be_lost`, `query_is_not_served_again_after_a_power_loss`, `query_that_ran_at_a_restart_is_not_served_again` and `gateway_of_a_large_region_can_permit_calls_only_within_it` in crates/insitu/tests/end_to_end/operations/access.rs.
- **Undone.** The second fix caused bug 2303, so it is removed with its unit test, and the bug is open again for a power loss and a full disk.
- **Later.** `query_is_not_served_again_after_a_power_loss` is now `known_issue_418_query_is_not_served_again_after_a_power_loss`.
- **Former tests.** Commit 91aeac58 replaced or removed `start_refuses_only_the_queries_whose_record_may_be_lost`. The list of bugs names `known_issue_418_query_is_not_served_again_after_a_power_loss`.

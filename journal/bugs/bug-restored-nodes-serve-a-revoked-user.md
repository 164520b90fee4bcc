# Restored nodes served a revoked user

- **Symptom.** Two nodes that came back with old disks, and reached only each other, served a revoked user their logs.
- **Cause.** Any peer without a newer inventory counted as proof that a starting node was current, also one that had just started itself.
- **Fix, with registrars.** *Caught up* is a state of a process, and is never stored. It passes only from a process that has it, from the operator, or from a majority of the registrars, whose stored state counts even while they cannot vote.
  A confirmed revocation is in every running process and on every registrar's disk, so each of the three has it. Queries still run without a majority while any node has kept running.
- **Fix, without registrars.** The state directory has the marker that the operator's directory has, so a restored backup counts as no state. A snapshot of the file system stays an assumption: it has the bytes and
  times of a node that restarts while the others are down, which 0.3.0 answers from.
- **Not chosen.** A majority of all nodes in place of registrars stops a fleet of two when one is down and the other restarts. A lease makes `user revoke` wait for its length, and helps only after short outages.
- **Tests.** `registrars::nodes_with_old_disks_that_reach_only_each_other_do_not_serve_a_revoked_user`, `random_churn`, and `operations::outdated_state::restored_agents_that_reach_only_each_other_wait_for_a_current_node`.

# Concurrent patterns do not wait for the link memory of a node with pairs

- **Found by** the independent test of broad joins, run by a model.
- **Symptom.** Of four queries that were each `complete` alone, one or two were `truncated` within 5 s.
- **Cause.** Only nodes that list IDs waited for link memory.
- **Fix.** After a refusal that filters do not cure (bug 2542), the coordinator waits on that node in the order of bug 1683, and repeats the link rounds. Every such wait now also frees the links of higher nodes
  with pairs. The node keeps the reservation for its next read. A node that refuses after two waits is lost, since its links may never fit.
- **What failed.** In the first version, a pull of the abandoned round could finish after the node had freed the query's links, and the query then waited for its own memory. The simulation showed it, and
  the script did not. A node now refuses the pulls of calls before the wait.
- **Cost.** A query whose links never fit runs its link rounds up to four times for one such node, within half of its remaining time. A fleet with 0.4.0 does not wait.
- **Test.** `link_memory` in crates/cluster/tests/simulation, and `traces/concurrent_patterns_do_not_wait_for_pairs.py` in tests/reproductions.

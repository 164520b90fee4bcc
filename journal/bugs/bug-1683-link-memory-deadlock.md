# Broad queries wait for each other's link memory

- **Found by** the test of the limits on 128 machines, run by a model.
- **Symptom.** Two counts of 1.1 s in all took 16 s together, and both were `truncated`. Of six broad queries, three returned nothing.
- **Cause.** Each query asked all nodes at once for link memory, got one node's, and waited 15 s for the other's. It asked for twice its tuples. The empty results were bug 1682.
- **Fix.** A node lists its IDs with the memory that is free, and never waits for it there. If some nodes lack it, the coordinator waits on the lowest for the real number of IDs, having freed its memory on
  the higher ones, and lists again (`stages/link_memory.rs`). Waiters are served by rank, and a new query overtakes them with at most 32,768 IDs. A query with a rare step links that step's traces instead.
- **Rejected.** One node at a time costs a round for each. A round of reservations before every list would cost all queries a round.
- **Cost.** A query that waits lists its IDs at least twice. While an agent of 0.4.0 takes part, the newer ones do not wait, and link as many IDs as fit.
- **Test.** `link_memory` in crates/cluster/tests/simulation.

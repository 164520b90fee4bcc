# Bug 2309: a node that moved back was ready in isolation

- **Found by** the independent test of the membership fixes, run by a model.
- **Symptom.** `complete` results read the other machine.
- **Cause.** The roster on the first machine's disk listed its address, from before both moves.
- **Fix.** For a pending node, a roster counts only if it has adopted the node's charter.
- **Cost.** Such a node waits for a majority of the registrars, like any moved node.
- **Tests.** `operations/node_moved_back_is_ready_in_isolation.py`.

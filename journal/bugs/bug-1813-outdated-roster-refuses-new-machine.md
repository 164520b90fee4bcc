# Bug 1813: a node that had missed a machine's replacement was named `unauthorized`

- **Found by** the independent test of the network, run by a model.
- **Symptom.** Four nodes that were cut off while a new machine took a name refused its calls, and were `missing` after 42 ms.
- **Cause.** The listener judged a certificate by its own roster, before the call could bring the newer one.
- **Fix.** It refuses a pool's node only once the registrars have confirmed that roster, and asks them meanwhile. To the caller that is a silence, so it tries other routes. After 8 s the connection is closed without a verdict.
- **Rejected.** Accepting any certificate of a registrar for a name that another key has would let one registrar pass for a member.
- **Cost.** A replaced machine learns of its refusal a round trip later, and not at all without a majority.
- **Test.** `network/isolated_node_refuses_replaced_machine.py`.

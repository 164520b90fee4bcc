# Bug 920: an error hid a revocation

- **Found by** the independent test of operations, run by a model.
- **Symptom.** With one node down, a revoked user read only `unreachable`.
- **Cause.** The client reported its last error.
- **Fix.** A rejection outranks a failed connection.
- **Test.** `operations::outdated_state::revocation_is_named_although_a_node_is_down`.
- **Cost.** None.

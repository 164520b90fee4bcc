# Bug 903: text output dropped logged fields

- **Found by** the second independent test of the clients, run by a model.
- **Symptom.** `stream=orders` and `new_leader=db-1` were absent, also with `--full`.
- **Cause.** `stream` was taken for a container runtime's without an envelope, and any value that was the node's name for the host's.
- **Fix.** Only an envelope's own fields are left out, and the node's name only in a field that names the host.
- **Test.** `fidelity::text_output_leaves_out_only_the_envelope_and_the_nodes_own_name`.

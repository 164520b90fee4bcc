# Bug 921: `network_cores` was joined

- **Found by** the independent test of operations, run by a model.
- **Symptom.** `[0]` in the defaults and `[1]` in a node gave `[0, 1]`.
- **Cause.** Every array was joined.
- **Fix.** Only `source` is.
- **Test.** `operations::outdated_state::a_list_of_a_node_overrides_the_default_one`.
- **Cost.** None.

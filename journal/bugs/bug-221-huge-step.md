# Bug 221: a `--step` of decades panicked the client

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** "capacity overflow" with `--since all --step 36500d` and a missing node.
- **Cause.** The empty rows of the gap went back 20,000 steps, to the least time, and the axis overflowed.
- **Fix.** Without a lower bound, they end at the epoch, where the reported window starts.
- **Test.** `fidelity::a_step_of_years_is_rendered_while_a_node_is_missing`.

# Bug 919: `local` left out a known node

- **Found by** the independent test of operations, run by a model.
- **Symptom.** With its volume unmounted, results were `complete` without the node.
- **Cause.** A broken symlink counted as a removed node.
- **Fix.** `local` refuses to start, and names the link.
- **Test.** `operations::local::known_node_behind_a_broken_symlink_is_not_left_out`.
- **Cost.** The user must restore the target or remove the link.

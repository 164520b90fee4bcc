# Bug 1581: a pool's node started with its old settings if the first registrar was silent

- **Found by** the independent test of operations, run by a model.
- **Symptom.** A limited user read a log that had become a group's, and a new source was missing from `complete` results.
- **Cause.** The settings were fetched once, for at most 500 ms, before the agent started. The running agent then got the newer inventory, and never compared them.
- **Fix.** The pool's settings follow the inventory as its labels do: the agent reloads when they change, and a query waits until the store has them. The config is applied from memory, so a full disk does not prevent that.
- **Rejected.** A longer or a confirmed fetch at the start would still miss a change during it, and an agent must start without a majority.
- **Cost.** A pool's new sources apply to all its nodes at once, and no longer at each one's next start. A node that cannot apply them answers no query, since its old groups may be too wide.
- **Test.** `operations::pools::published_settings_apply_to_a_running_node_and_to_one_whose_first_registrar_is_silent`.

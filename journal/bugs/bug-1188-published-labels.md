# Bug 1188: published labels matched nothing

- **Found by** a lead of an independent test, run by a model.
- **Symptom.** After `init` and `node publish` with a new label, a filter on it found no line until the agent was reloaded, although coordinators already chose nodes by it.
- **Cause.** The store took the inventory's labels only at the start and on SIGHUP.
- **Fix.** The agent reopens its store, with the config in effect, when it adopts an inventory that changes its labels. Queries wait for that (bug 1361).
  A removed label stays until it is also removed from `agent.toml`.
- **Test.** `operations::changes::published_labels_apply_without_a_reload`.
- **Cost.** None.

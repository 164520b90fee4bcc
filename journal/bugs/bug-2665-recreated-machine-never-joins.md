# Bug 2665: a machine that is recreated under its name does not join

- **Found by** the independent test of operations, run by a model.
- **Symptom.** An autoscaler that heals a machine under its name lists that name throughout. The new agent is refused, and results stay `partial`.
- **Cause.** `node reconcile` checks only the members that the list lacks. It is 1435 without Kubernetes.
- **State.** Open. The refusal and the manual now name the remedy: one list without the name.
- **Rejected.** Terminating a listed member that does not answer would remove each stopped agent, and its logs from `complete` results. Letting a token replace a silent member is bug 2302. A fix needs the autoscaler's ID of each machine in the list and in the roster, which agents of 0.4.0 could not apply.
- **Tests.** `operations/recreated_machine_never_joins.py` is expected to fail.

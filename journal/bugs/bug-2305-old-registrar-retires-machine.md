# Bug 2305: during an upgrade, `node reconcile` prints `terminated`, while a registrar of 0.4.0 retires the machine for good

- **Found by** the independent test of the membership fixes, run by a model.
- **Symptom.** The command prints `terminated`, but the machine's name is retired, and its gap makes results `partial`.
- **Cause.** A first registrar of 0.4.0 proposes by the old rules, and the upgraded majority votes for it. `reconcile_pool` prints its own prediction.
- **Status.** Open. No attempt at a fix is recorded.
- **Test.** `operations/old_proposer_retires_machine_that_never_joined.py` is expected to fail.

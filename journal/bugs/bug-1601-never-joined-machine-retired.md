# Bug 1601: a listed machine that never joined was retired

- **Found by** the independent test of operations, run by a model.
- **Symptom.** Without `ephemeral`, a later file that lacked it retired its name for good. A member whose agent was restarting was removed at once.
- **Cause.** The removal did not tell an expected machine from a member, and a refused connection counted as silence.
- **Fix.** Such a machine is terminated in every pool. The command tries a member for the whole 3 s.
- **Cost.** It needs a majority of upgraded registrars. Until then an upgraded proposer refuses that reconciliation.
- **Tests.** `each_request_leads_from_each_state_to_the_expected_one`, and `operations/reconcile_retires_machine_that_never_joined.py`.

# Bug 1189: a reload reported a changed port as applied

- **Found by** a lead of an independent test, run by a model.
- **Symptom.** The agent kept its old socket, and did not log that it needs a restart.
- **Cause.** `address` was listed among the keys that a reload applies.
- **Fix.** It is among those that need a restart.
- **Test.** `operations::changes::reload_of_a_changed_address_asks_for_a_restart`.
- **Cost.** None.

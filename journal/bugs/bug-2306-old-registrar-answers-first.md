# Bug 2306: an upgraded majority refused a reconciliation

- **Found by** the independent test of the membership fixes, run by a model.
- **Symptom.** With 2 of 3 registrars upgraded, about 4 in 10 commands failed.
- **Cause.** The proposer required consent from the first majority that answered.
- **Fix.** It waits for a majority of consents, or for all answers.
- **Cost.** With one registrar of 0.4.0 and one that is silent, an operator's change waits for the timeout of one phase.
- **Tests.** `operations/upgraded_majority_refuses_reconciliation.py`.

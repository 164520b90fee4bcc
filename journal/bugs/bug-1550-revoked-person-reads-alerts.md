# Bug 1550: a revoked person signed in again, and read the alerts' groups

- **Found by** the independent test of the connectors, run by a model.
- **Symptom.** `/api/v1/saved` showed a customer's name that was logged after the revocation, and `/metrics` answered.
- **Cause.** Only agents checked revocations, and those two routes ask none.
- **Fix.** The server checks each caller against its own inventory. Each evaluation of an alert brings the coordinator's, so the server has a revocation before it has any value from a coordinator that knew of it.
- **Test.** tests/reproductions: `connectors/revoked_person_reads_alert_groups.py`.

# Bug 2021: without a majority of the registrars, a revoked person read the alerts' values

- **Found by** the independent test of the fixes to access, run by a model.
- **Symptom.** Agents refused the person, while `/api/v1/saved` and `/metrics` answered. The rest of 1550.
- **Cause.** The server learns revocations from the roster, and this one was only in the pending charter.
- **Fix.** A coordinator sends a client with a roster that charter before each query, while it has further revocations. A client of 0.4.0 ignores it for its lower serial number.
- **Test.** `revoked_person_reads_alerts_without_majority.py`.

# Bug 1355: `compare` kept the spellings of a name apart

**Found by** the independent test of the clients, run by a model.

**Symptom.** A tenant with all errors was two rows of 50%, under `tenant_id` and `tenantId`, although each row's filter selected 100%.

**Cause.** Features are keyed by the logged name.

**Fix.** The coordinator merges the spellings of both samples. The baseline's candidates also have the hash of the normalized name.

**Test.** `spellings_of_a_name_are_one_field`.

**Cost and attempts.** Up to twice as many candidate hashes.

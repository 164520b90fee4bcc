# Bug 933: an agent loaded an unusable credential

- **Found by** the independent test of operations, run by a model.
- **Symptom.** An expired or damaged `credential.pem` replaced a valid one, and the node was missing.
- **Cause.** The reload compared only the name and the authority.
- **Fix.** Loading any credential checks its key, its signature and a user's grant. A reload also refuses one that has expired.
- **Test.** `reload_takes_a_renewed_credential_and_keeps_the_old_one_otherwise` of the trust crate has both files. It fails without the check of integrity.
- **Cost.** One signature check for each load.

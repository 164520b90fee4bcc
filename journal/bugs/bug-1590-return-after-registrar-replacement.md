# Bug 1590: a terminated machine could not return after its issuer's replacement

- **Found by** the independent test of operations, run by a model.
- **Symptom.** Each start exited with "its issuer is not a registrar".
- **Cause.** The check of a certificate ignored the keys of termination records.
- **Fix.** It accepts them. If the record has expired too, the start enrols again with the token.
- **Tests.** `certificate_of_a_former_registrar_is_valid_only_for_a_key_that_the_roster_has`, and `operations/return_fails_after_registrar_replacement.py`.

# Bug 1552: a person whose subject has a slash could not be revoked

- **Found by** the independent test of the connectors, run by a model.
- **Symptom.** `user revoke oidc:k3Jd9vQx/TzP0mYb2c=` exited with 2, and the person went on reading.
- **Cause.** The argument had the type of a directory's name.
- **Fix.** It takes any text. A subject with a NUL, which no argument can hold, cannot sign in.
- **Test.** tests/reproductions: `connectors/person_with_slash_cannot_be_revoked.py`.

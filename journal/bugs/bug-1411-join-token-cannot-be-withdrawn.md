# Bug 1411: a leaked join token cannot be withdrawn without a new pool

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** A token is in every image for 90 days. Nodes that join with a leaked one see the lines that they relay.
- **Cause.** No command revokes a token.
- **Status.** Open. Revocation by a token's ID was proposed. No attempt at a fix is recorded.
- **Test.** None: no command for it exists that a test could call.

# Bug 1588: a new authority left the registrars unable to vote

- **Found by** the independent test of operations, run by a model.
- **Symptom.** Every result was `partial`, and no machine joined.
- **Cause.** The stored ballot was for a higher serial number than the new fleet's first.
- **Fix.** A ballot beside the undamaged roster of another authority counts as an empty disk. Discarding every ballot that is ahead of the roster was rejected: it is what keeps a single registrar with a damaged roster from starting a second one.
- **Tests.** `operations/new_authority_keeps_old_ballot.py`.

# Bug 2676: a slow registrar gave members expired certificates

- **Found by** the independent test of operations, run by a model.
- **Symptom.** With the first registrar slow by more than `certificate_lifetime`, each renewal made a member `unauthorized`, also after the clock's correction.
- **Cause.** A certificate's expiry came from the issuer's clock alone.
- **Fix.** Registrars decide by [the median of their clocks](../design/registrar-time.md).
- **Cost.** One more round trip for a renewal.
- **Tests.** `operations/slow_registrar_expires_members.py`.

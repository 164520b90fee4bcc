# Bug 2304: `node reconcile` took a retired machine for a new one

- **Found by** the independent test of the membership fixes, run by a model.
- **Symptom.** `NAME (new machine)` was `missing`, and then had a gap without a start.
- **Cause.** The fix of 1589 took every listed retired name for a new machine.
- **Fix.** The command first calls the retired agent. A new machine gets no certificate for that name, so an answer shows the old one. Undoing 1589 was rejected, since that bug gave a wrong `complete`.
- **Cost.** Up to 3 s for a listed retired name. Once the retired agent has stopped, the name alone cannot tell the machines apart (bug 2205).
- **Tests.** `operations/retired_listed_machine_becomes_new_machine.py`.

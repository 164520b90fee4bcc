# Bug 2313: an unpublished registrar blocked the first roster

- **Found by** the independent test of the membership fixes, run by a model.
- **Symptom.** All results were `partial` while that node was down.
- **Cause.** `init` recorded it as a former registrar, and new ones wait for those (the fix of 1594).
- **Fix.** `init` records none if agents answer and none of them knows of registrars.
- **Cost.** The guard of 1594 does not cover first registrars that run, but have reached neither `init` nor any agent that answers it.
- **Tests.** `operations/unpublished_registrar_blocks_first_roster.py`.

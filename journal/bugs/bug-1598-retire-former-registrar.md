# Bug 1598: retiring a former registrar blocked the roster

- **Found by** the independent test of operations, run by a model.
- **Symptom.** After `init` without `node publish`, every node refused the registrar that had to vote for its replacement.
- **Cause.** `node retire` tested the directory's registrars.
- **Fix.** It also tests the running fleet's. Letting agents accept a retired registrar until the change was rejected: it would refuse its peers as soon as it had the new roster, and never announce it.
- **Cost.** While no agent answers, the command cannot check that, and only warns that it has not compared the directory.
- **Tests.** `operations/retiring_former_registrar_blocks_roster.py`.

# Bug 1589: a listed machine with a retired node's name was never `missing`

- **Found by** the independent test of operations, run by a model.
- **Symptom.** Its join was refused, and results were `complete` without it.
- **Cause.** `node reconcile` took every name in the roster for known, and a roster has one entry for a name.
- **Fix.** It expects the machine as `NAME (new machine)`, which registrars of 0.4.0 accept too. Filters on `node` test the name without that suffix.
- **Cost.** A retired machine that the autoscaler still lists is `missing` too.
- **Tests.** `operations/reconcile_ignores_machine_with_retired_name.py`.

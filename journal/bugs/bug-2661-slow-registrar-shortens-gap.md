# Bug 2661: a slow clock on the first registrar cut the gap of a removed machine

- **Found by** the independent test of operations, run by a model.
- **Symptom.** With that clock 5 minutes slow, a crashed and reconciled machine was absent from a `complete` result of the last 2 minutes.
- **Cause.** A batch had the proposer's time, which no other registrar checked.
- **Fix.** Registrars decide by [the median of their clocks](../design/registrar-time.md).
- **Cost.** One small request to each registrar for each ballot, beside its first phase.
- **Tests.** `operations/slow_registrar_shortens_termination_gap.py`, also with `--retire`.

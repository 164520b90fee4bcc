# Bug 2662: a fast clock on the first registrar blocked the operator's commands

- **Found by** the independent test of operations, run by a model.
- **Symptom.** With that clock 15 minutes fast, `node reconcile` and `node retire` always failed.
- **Cause.** That registrar took each signed request for expired, and a refusal is final.
- **Fix.** Registrars decide by [the median of their clocks](../design/registrar-time.md). A request for the roster that fails by the node's own clock is checked again by that time.
- **Cost.** That of 2661.
- **Tests.** `operations/fast_registrar_blocks_reconciliation.py`.

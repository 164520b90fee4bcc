# 2152: an alert ignored a saved `group`

- **Found by** the second independent test of clients and connectors, run by a model.
- **Symptom.** `insitu run` counted 3, and the alert 10.
- **Cause.** `COUNT_PARAMETERS` lacked it.
- **Fix.** It has it.
- **Cost.** None.
- **Tests.** connectors/alert_ignores_saved_group.py.

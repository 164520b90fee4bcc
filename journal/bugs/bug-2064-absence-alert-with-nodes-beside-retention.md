# 2064: an absence alert with `nodes` did not start beside a deleted log

- **Found by** the independent test of the fixes to caveats, run by a model.
- **Symptom.** 10 unfinished requests counted 0, five hours after the deleted time.
- **Cause.** Any loss selected the certain count, in which excluded nodes make each absence possible.
- **Fix.** That of 2143: the matches after the last deletion count.
- **Cost.** Matches before it are still left out.
- **Tests.** connectors/alert_with_nodes_ignores_absences_after_retention.py.

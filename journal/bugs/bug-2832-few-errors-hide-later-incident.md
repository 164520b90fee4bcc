# Bug 2832: a failed node's few errors hid a later incident

- **Found by** the independent test of the fixes of alerts, run by a model.
- **Symptom.** After 10 errors on a node that then failed, 2,000 errors of another service started no alert.
- **Cause.** The fix of 2648 lets a failed node's part grow with the total. If that node had all earlier matches, its part was the whole total.
- **Fix.** The part grows at most tenfold.
- **Cost.** If an incident grows over tenfold while one of its nodes is down, another group's alert can start, as in 2648.
- **Test.** `connectors/few_old_errors_hide_later_incident.py`.

# 1541: alerts counted the matches that an outage created

- **Found by** the independent test of the connectors, run by a model.
- **Symptom.** With one node down, `duration<1s` went from 0 to 10 matches. A true `<` alert ended, and a false `>` alert started.
- **Cause.** Only a negated step made an alert ask for the certain count. A short duration, a test of spans and a request without its pair depend on missing events too.
- **Fix.** With any loss among the caveats, the lower bound of such a pattern is its certain count. If the timelines show unpaired requests, it is the larger of the certain and the possible count, since each of those is a request, but may be a certain match too. The window of `duration<D` ends `settle` ago.
- **Cost.** A second request while there is a loss.
- **Tests.** tests/reproductions/scripts/connectors/alert_counts_short_durations_in_outage.py. The rules `fast`, `few-fast` and `requests` in crates/insitu/tests/end_to_end/caveats.rs.

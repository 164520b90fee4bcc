# 2645: an alert's link ended before the counted lines

- **Found by** the independent test of clients and connectors, run by a model.
- **Symptom.** Lines that were dated after the coordinator's clock counted, and the link opened none.
- **Cause.** The count's window has no end, and the link took the end of the coverage.
- **Fix.** The link ends after the newest match, if that is dated later than the evaluation can explain. The graph's edges end after the newest event likewise.
- **Cost.** One more search for one line while a filter's alert fires, and for a graph without an end.
- **Tests.** connectors/alert_link_ends_before_counted_lines.py, and ends.test.js.

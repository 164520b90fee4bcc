# Bug 2341: an undated line of an idle log is dated up to 500 ms early, so `--since` misses it and it can precede its cause

- **Found by** the independent test of clocks, late nodes and the journal, run by a model.
- **Symptom.** An undated `crashed`, 100 ms after a dated `accepted`, was missing from `--since` that time, as `complete`. It was a regression.
- **Cause.** `backdate_last_span` moved a whole span, also its last event, whose modification time is exact.
- **Fix.** A span keeps its modification time and a separate backdate, which spares its last event: see [bug 2349](bug-2349-undated-lines-after-dated-record.md). That caused [bug 2451](bug-2451-last-event-without-exact-time.md).
- **Test.** `faults/backdated_line_precedes_its_cause.py`.

# Bug 1902: a late node omitted a `panic:` from before the query

- **Found by** the independent test of the core, run by a model.
- **Symptom.** A service crashed, a search started, and the service restarted before its stalled agent resumed. The result was `complete` without the panic.
- **Cause.** The panic got the restart's modification time, which lay in the time that a late node leaves out.
- **Fix.** The cut starts at the first event whose earliest possible time is after the query's start.
- **Cost.** A late node reads the unlisted events of a file that was idle for over 5 s, up to that event.
- **Tests.** `late_snapshot_keeps_undated_events_and_lines_of_a_fast_writer_from_before_the_start` in the store's tests, and the script.

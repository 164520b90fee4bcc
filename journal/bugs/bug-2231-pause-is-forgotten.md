# Bug 2231: an undated line that only a pause separates from a dated event joins that event once its log has over 32 later write times

- **Found by:** not recorded. It was listed with the work in [stack-trace-extent.md](../design/stack-trace-extent.md).
- **Symptom.** A line that was an event of its own later becomes part of the event before it.
- **Cause.** A pause of 2 s in the write history splits them, and that evidence is lost when the history merges its spans.
- **Status.** Open. No attempt at a fix is recorded.
- **Test.** `known_issue_2231_line_after_a_pause_stays_an_event_as_its_log_grows` is expected to fail.

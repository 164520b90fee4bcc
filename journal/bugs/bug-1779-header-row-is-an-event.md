# Bug 1779: a CSV header counted as an event

- **Found by** the independent test of inputs, run by a model.
- **Symptom.** `result!=ok` found 2 events for one failure.
- **Cause.** Every frame was an event.
- **Fix.** In a file whose header row precedes its first record, a row of names that shares most of them is none. A text log that prints a table keeps that line, since its words must be found.
- **Cost.** A title above the header is still an event, and so is a W3C directive.
- **Tests.** `a_header_row_is_no_event`, and the case. The invariant that all bytes are in a frame now exempts rows of names.

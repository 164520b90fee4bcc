# Bug 1779: a CSV header counts as an event

- **Found by** the independent test of inputs, run by a model.
- **Symptom.** `result!=ok` found 2 events for one failure.
- **Cause.** Every frame is an event.
- **Tried and undone.** In a file whose header row preceded its first record, a row of names that shared most of them was no event. A text line that lists three names with commas passes for such a row, so real lines vanished ([bug 2791](bug-2791-text-line-dropped-as-header.md)). One event too many is the lesser fault. A new attempt needs a row of those columns after the header, and must know when a line is inside a quoted cell.
- **Status.** Open. `cases/record-header-row-csv-log` is expected to fail.

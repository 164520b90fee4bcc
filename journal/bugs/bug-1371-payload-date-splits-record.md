# Bug 1371: a date in a continuation line split its record

**Found by** the independent test with real loggers, run by a model.

**Symptom.** After a line with `'2026-03-01 10:00:00'` or `Last-Modified: …`, the rest of a record had another time and no level.

**Cause.** Neither a quoted date nor a header's name counts as a word, so the time seemed to start the line.

**Fix.** A time in single quotes or in an HTTP header starts no event on a line without a level, unless the event's first line has such a time too.

**Test.** `a_quoted_time_or_the_date_of_an_http_header_starts_no_event`.

**Cost and attempts.** A table's row such as `0 2026-03-01 10:00:00 declined` equals the line of another logger that starts with a worker's number, and stays an event: `known_issue_1371_dated_row_of_a_table_starts_an_event`.

**Closed.** A row with a past time continues its record, and any other is undecided: see [record-boundaries.md](../design/record-boundaries.md). Counting apostrophes, as the first fix did, caused bug 1391. Test: `a_row_with_a_past_time_continues_its_record`, which replaces the one above.

**Former tests.** Commit 85ecc94c replaced or removed `known_issue_1371_dated_row_of_a_table_starts_an_event`.

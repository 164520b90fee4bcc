# Bug 1903: `--until now` omitted undated lines that were on disk

- **Found by** the independent test of the core, run by a model.
- **Symptom.** A log without timestamps kept growing. One query in 25 lacked up to a second of its lines, and one on a paused agent lacked all since the pause, as `complete`.
- **Cause.** All bytes since the previous listing got the file's present modification time, which was after the window's end.
- **Fix.** A listing dates new bytes of such a file at least 500 ms before itself, which stays within the second that a write time stands for. So a node that a query reaches in time has the right answer. If the window ends at the query's start and a matching line is still dated after it, although it may be older, the file is an `ambiguous` gap.
- **Rejected.** A gap alone would flag most healthy queries of the web UI, which always sends `until=now`. Dating by the query's end fails when the indexer or another query lists the file first. Returning lines that are dated after the window would break cursors and buckets.
- **Cost.** A line of a file without timestamps can be dated up to 500 ms earlier than before. A new file that no listing has seen, and that grows between the query's start and its arrival, is a gap in that one query.
- **Tests.** `lines_from_before_a_listing_are_dated_before_it`, `undated_line_that_may_precede_the_end_of_the_window_is_a_gap`, and the script, also with `--healthy`.

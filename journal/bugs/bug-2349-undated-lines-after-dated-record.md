# Bugs 2349, 2350 and 2341: the write times of lines around the start of a query

- **Found by** the independent test of clocks and late nodes, run by a model.
- **Symptom.** A late node, or `--until now`, omitted undated lines after a dated banner, as `complete` (2349). A ten-digit number in an undated log made healthy queries `partial` (2350). A single undated line was dated up to 500 ms early (2341).
- **Cause.** Three places each guessed whether a file has undated lines: by a regex on its head, by its first timestamp, and by an idle time of 5 s. The parser decides that for each event. And backdating moved a whole span, also its last event, whose time is exact.
- **Fix.** The checks of a late node and of the end of a window no longer guess: they ask the events. A span keeps its modification time and a separate backdate, which applies to all events of its listing but the last. Dated logs get it too, unless they were idle for 10 s. The stored layout is unchanged: a backdated span is stored twice.
- **What failed.** Backdating dated logs by the listing's time gave two readers of one file different times, which `a_growing_file_gives_one_answer` showed. They now use the change time. I rejected backdating only busy undated logs: by estimate, some node of 2,000 would have a gap in most queries.
- **Cost.** A late node reads the unlisted events of each grown file up to the first late one. The write history of a live file takes up to twice the space in the state file. The earlier events of one write can still be 500 ms early, which is within the second that a write time stands for.
- **Later.** The last event's time is not always exact: see [2451 and 2507](bug-2451-last-event-without-exact-time.md).
- **Tests.** `undated_line_on_disk_at_the_start_is_returned_or_is_a_gap`, `lines_from_before_a_listing_are_dated_before_it`, and the scripts.

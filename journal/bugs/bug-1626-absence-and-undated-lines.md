# 1626: an absence was certain beside an undated line that refutes it

- **Found by** the independent test of traces, run by a model.
- **It showed** as 10 `certain` matches of `{started} and not {completed}`, although each job had completed.
- **Cause.** A negated step selects by an event's time, which for such a line is only its latest possible one.
- **Fix.** A node looks for the negated steps' matches in the later content of its files without timestamps. If their bounds reach into the window, it reports that time like a deleted log's.
- **Cost.** A query for an absence that ends over `--margin` ago makes one more lookup in such files. All absences of that time are then `possible`, and not only those of the traces that the lines name.
- **Test.** The reproduction.

# Bug 1744: the lines of s6 were 27 s ahead

- **Found by** the independent test of an on-call engineer's work, run by a model.
- **Symptom.** Lines with a label of s6 were dated 27 s ahead.
- **Cause.** The labels of s6 count leap seconds, and those of daemontools do not.
- **Fix.** The file's first lines now decide, by the program's own timestamps after the labels, in any zone. Without those, the lines are still ahead (2452).
- **Cost.** With the three fixes below and that of 2104, callgrind counts 0.1% to 0.9% more instructions in the parser, on three samples.
- **Test.** `on-call/s6_label_is_27_seconds_ahead.py`. Also a test in `time_choices`, with a neighbour that must not change.
- **Fixed with it:** [1774](bug-1774-long-zone-name-is-ignored.md), [1775](bug-1775-certificate-date-moves-line.md), [1776](bug-1776-local-time-outranks-epoch-time.md).

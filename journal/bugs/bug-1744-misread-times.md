# Bugs 1744, 1774, 1775 and 1776: four misread times

- **Found by** the independent test of inputs and of on-call use, run by a model.
- **1744.** The labels of s6 count leap seconds, and those of daemontools do not, so its lines were 27 s ahead. The file's first lines now decide, by the program's own timestamps after the labels, in any zone. Without those, the lines are still ahead (2452).
- **1774.** `Pacific Daylight Time` was ignored. A table has the usual long names. One that starts a sentence is no zone.
- **1775.** Of `notAfter=Mar  4 09:00:00 2026 GMT`, only the time of day was read, as a column. A time of day inside the date of a last pair now dates nothing.
- **1776.** A shipper's epoch time did not supply the zone of a local time in whole seconds. It does if it is the first field, has a fraction, is within 2 s, and most sampled records have such a pair. One payload in 200 would fit by chance, hence the last condition.
- **Cost.** With the fix of 2104, callgrind counts 0.1% to 0.9% more instructions in the parser, on three samples.
- **Tests.** Four tests in `time_choices`, each with a neighbour that must not change, and the cases.

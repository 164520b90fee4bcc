# An export reads one page ahead

**Problem.** The nodes were idle while the coordinator sent a page of an export to the client.

**Decision.** Once a page has arrived whole, the coordinator starts `ReadLines` for the next as an early call. So it holds up to two pages of 4 MiB.
It does not with context lines, in reverse order, for a line longer than a page, or if the limit would shorten that page. The messages are unchanged.

Two agents on a loaded machine, in three alternating rounds:

| Lines | Before | After |
| --- | --- | --- |
| 36,652 | 190 to 260 ms | 179 to 204 ms |
| 117,415 | 660 to 730 ms | 609 to 690 ms |

That is about a tenth, and the ranges overlap. A longer round trip should gain more, which was not measured.

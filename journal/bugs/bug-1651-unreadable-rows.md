# 1651, 1653 and 1656 to 1659. Rows and fields of the page were hard to read

**Found by** the independent test of the web UI's results, run by a model.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 1651 | A blank row | The preview was the first line | It is the first line with text |
| 1653 | Java rows showed only the logger and the IDs | Those lead the message | They come last. The node is not cut, a row has a tooltip, and the rows of one node keep their service |
| 1656 | An undecided first error looked decided | Both had one style | Each candidate has an orange edge and `first error?`, which the header explains |
| 1657 | Follow ignored `oldest first` | It has one order | The control is disabled |
| 1658 | A line of 500 KB froze the tab | All its text and fields were laid out | 10,000 characters and 300 fields are shown, and more on demand |
| 1659 | Six small faults |  | A reload keeps only a trace that the user selected, fields are not repeated, OSC 8 is removed, CSV has a byte order mark (also 1784), and `-0.0` is `0.0`. `1.1` for `1.10` did not reproduce, also on 0.4.0, and has a test |

**Cost.** None.

**Tests.** `crates/server/tests/reading.test.js`, and `outages.test.js` for 1657 and the reload.

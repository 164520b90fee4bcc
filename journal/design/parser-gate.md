# A regression gate for the parser

**Problem.** Fixes of misread IDs, times and levels did not converge. Each had a test of its own example, and broke the logger that writes the same bytes
with the other meaning. Nothing showed that until the next review.

| Option | Result |
| --- | --- |
| Real layouts with hostile payloads | Kept. 24 layouts, 36 payloads, and three starts of a file. Alone it passes both bad fixes (609b455a and 948fcea8): the own ID is always in an ordinary slot, and a regression is the reverse case |
| Every ordered pair of slots | Kept. Each slot has the own value and the payload's. For IDs, it fails those two commits with 26 and 15 newly wrong records. It also covers times, levels and services, and `line_forms` does the same for boundaries |
| A snapshot of every input's parse | Kept. It needs no ground truth, and shows a change in the diff |
| Run the loggers in CI | Rejected. It needs Python, Node and PHP packages, and the output has the time of the run. The corpus is 5 MB of JSON and 126 KB in zstd |
| Fail on any wrong record | Rejected. About 500 payload records and pairs were wrong at the start, and a line that starts with a timestamp inside a message stays so |

The outcomes have a line for each record, so that two changes merge, and so that a new record differs from one that was right. The update refuses a regression.
A mark counts only if one of the event's readings is the true one. The gate runs in 2 s.

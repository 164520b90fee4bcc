# The whole investigation in the page

**Problem.** In an on-call week, the page could list matches, but error rates, percentiles, the onset and calls needed the CLI. It also dropped `nodes`, `key`, `link`
and `extract` from an alert's link, and so listed other matches than the alert had counted.

All observations are from the 24-node demo in Chromium at 1280 × 720.

| Question | Options | Choice |
| --- | --- | --- |
| Where the rate rose | Not built: the largest step between two buckets would mark noise at 0 to 14 matches a bucket, and one change point would miss a burst that has ended. | The range with the highest Poisson likelihood ratio: 11,000 ranges for 150 buckets. At a threshold of 12, fewer than 3 of 300 constant series get a mark. It marked the demo's onset in the right 10 s bucket, at 14.7×. Real logs are not Poisson, so [it was replaced](rise-mark.md). |
| "New" messages | The baseline was the window's first tenth, and all new templates came first by count. A message that occurs twice an hour is then usually new. | The baseline also has the hour before. A template whose rate predicts under 3 events there is only `rare`, and warnings and errors precede other levels. The demo's two causes come first, then four rising symptoms, and then two rare messages with 5 events each. |
| Shares and the earlier period of traces | `traces` has neither flag. `P and {F}` as the numerator moves match times, and so buckets and groups. | Count `P and not {F}`, which moves nothing, and subtract. The earlier period is a shifted query, with a step that divides the offset. A truncated second query is an error, since a missing row would read as 100%. |
| Opening a group of traces | Only a filter on the group in the join would be exact, and it needs a protocol option and the oracle. | More candidates: the value in each of the last two steps, and `and not` the other groups' values. Without an exact one, the nearest opened with a note, until [1664](../bugs/bug-1664-group-opens-other-traces.md): for `{level>=warn}` by node, only 2 of 8 groups had an exact query. One had 175 traces, and its nearest 178. |
| The graph's layout | A layout library would have to be copied into the repository. | Longest-path columns, ordered by the callers' heights. |

Wrong guesses:

- Drawing all 113 edges of the demo took two screens, and the two failing ones were below the fold. The page now draws the failing and the most frequent, 30 in all, and lists all.
- Shares on the histogram's buckets were a square wave between 0 and 100%, at about one trace per group and bucket. Buckets are now merged to about 30 results a point, down to 30 points.
- With the default hour on 15 minutes of logs, the start of the logs is the largest rise of every routine message. Leading empty buckets before the median node's first log are now left out.

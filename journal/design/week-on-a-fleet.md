# A week's flagship on 100 agents

**Question.** Does the flagship over 168 hours give its newest 100 within 500 ms, and its exact count within 3 s?

**Logs.** `insitu generate --nodes 100 --thinning 1000000 --clock-skew-ms 0` writes 434 MB an hour, or 73 GB a week, which did not fit. So only the newest hour is whole. Of the other 167, the two payment
and two checkout hosts keep the lines that the steps match, in hourly gzip files. That is 9.4 million tuples, where an unthinned week has about 22 million. A separate script counted 802,311 matches, as insitu does.

**Result.** 100 agents on 16 cores, warm, without the result cache, through the command-line client, three runs:

| Query | Newest 100 | Exact count | CPU time | Between agents |
| --- | --- | --- | --- | --- |
| With timelines | 118 to 126 ms | 0.39 to 0.46 s | 3.5 to 4.3 s | 199 to 243 MB |
| `--step 1h` | | 0.29 to 0.35 s | 3.1 to 3.5 s | 189 to 235 MB |

The largest agent peaked at 204 MB. The join took two passes on 48 owners, and nothing was changed for it.

**Limits.** The four hosts with tuples could use all 16 cores, and the network was loopback. They read 184 MB of index, which with 22 million tuples would take about 1.5 s on a payment host's slow disk (computed).
Their logs have only matching lines, so the steps come from columns and not from stored lists.

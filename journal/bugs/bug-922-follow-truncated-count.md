# Bug 922: `--follow` dropped late lines after a truncated count

- **Found by** the independent test of the fixes to exports, run by a model.
- **Symptom.** With 85,000 matches on 25 nodes, a late line was never printed and the run ended `complete`. Over a week, the follower also froze.
- **Cause.** The fix of bug 204 counted by node in one aggregate, which was over its 8 MiB. The nodes stayed uncounted, so all their old lines passed for left out, and each sweep fetched every minute.
- **Fix.** A truncated count is split at its median bucket. A node that is lost meanwhile no longer delays the others. If a count fails otherwise, the run ends `truncated`, and sweeps skip the minutes that they cannot judge. A sweep stops at Ctrl-C.
- **Test.** `follow::late_lines_are_found_among_more_left_out_ones_than_an_aggregate_holds`. The end as `truncated` has no test.
- **Cost.** More count requests before the first line is printed.

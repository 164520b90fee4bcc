# `stats --top` is `complete` without the largest group

- **Found by** the independent test of capacity, run by a model.
- **Symptom.** Among 5.6 million users on 16 nodes, the top 3 had 4 events each, and the user with 16 was absent. The result was `complete`, with a notice.
- **Cause.** `find_top_groups` gave up the exact ranking past 64 scans, or at its time limit, and then returned the recounted candidates without a flag.
- **Fix.** The timeout decides how many scans it takes, up to 1,024. A ranking that is not proven is `truncated`, and its reason has the bound.
- **Cost.** A ranking of over 4 million groups can now take up to 80% of its timeout, where it gave up after a few scans.
- **Test.** `ranking_of_too_many_groups_is_complete_only_if_it_is_exact` in the simulation's `aggregates`, and `limits/top_groups_omit_largest_group.py` of tests/reproductions.

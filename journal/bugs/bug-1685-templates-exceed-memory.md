# `patterns` takes its coordinator and relays past 256 MB

- **Found by** the runs of `crates/bench/fleet/limits.py` on 128 machines: 265 MiB alone and 321 MiB among six broad queries, and 232 and 246 MiB in a later run.
- **Cause.** A merge holds up to 200,000 templates, and reserves at most 36 MiB for them. With 12 local nodes that each sent 90,000, heaptrack showed a peak of 206 MB. Hash tables with inline entries took 116 MB of it,
  since a merge has four at once, one of them twice the size. The search for variants took another 39 MB for copies. The binary's pages add 37 MiB.
- **Partial fix.** The entries are boxed, the search for variants copies no template, and a histogram grows by four buckets. The thread that watches the resident size also shrinks the caches by whatever exceeds
  `limits.query_memory` plus 48 MiB, down to an eighth of that limit.
- **Measured.** That coordinator peaked at 262 to 269 MiB before, and at 215 to 247 MiB after, in three and five queries. Its caches were empty, so the last change had no part in that.
- **Cost.** The other nodes peaked at 153 to 189 MiB in place of 130 to 162. That is below the size at which freed pages return at once. An agent with over about 10,000 files keeps only the smallest caches.
- **Wrong guess.** I expected the boxes alone to halve the heap. They gave 178 MB: the entries themselves, at about 430 bytes, are most of the rest.
- **Left.** The reservation is still smaller than the merge, so other queries can fill the pool beside it. A larger share for merges would make them wait for joins, which was not tried.
- **Test.** `caches_shrink_by_the_resident_excess_and_keep_a_minimum` and `full_histogram_has_little_spare_capacity`. `known_issue_1685_largest_aggregate_is_reserved_whole` shows what is left.

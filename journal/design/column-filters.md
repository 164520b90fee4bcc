# Filters on numbers and choices

## The problem

`tenant:t-777` took 60 ms and 410 ms of CPU for 2,046 matches among 51 million events, and `duration_ms>6000` 110 ms and 820 ms
for 5,372. Each block decoded its shapes, times, offsets and numbers, gave every number to its row, and looked up a verdict
for every row. A column is about 1 byte per value, so reading, checking and unpacking it should cost about 1 ns.

## Design

A predicate is tested on the column itself, which needs no other column. The result for a choice or a small integer is
cached as a mask of the predicates that it passes, and other numbers are compared as floats, which is exact for 15 digits. Only
a block with a hit decodes its shapes. A row's verdict then depends on its shape and its mask, and not on its number, so a
memo of 512 entries replaced both the memo by number and a table of verdicts by shape and number. A block that is only counted
decodes no times or offsets.

A mask has 64 bits. The last stands for all further predicates, so a list of 200 tenants reads the log only for rows that
match one of the later ones.

Minimum and maximum per block were not built: the prototype had shown that they keep 99.8% of the blocks.

## Measurements

8 full-size nodes on 8 cores, through the CLI. The other cores had a load of 70 to 130, and the same binary's CPU time varied by
about 30%, so the shares of the profile decided between the last three rows. Each cell is the time and the agents' CPU time,
in ms. The first row is one run of `insitu-bench classes` on the loaded cores.

| Version | `tenant:t-777` | `duration_ms>6000` | `duration_ms>20`, 12 million matches |
| --- | --- | --- | --- |
| 0.1.0 | 105, 310 | 118, 640 | |
| Whole columns, with a branch per value | 17, 88 | 25, 145 | 65, 444 |
| Skip to the next value that is no cached miss; count rows up to each hit | 16, 86 | 25, 159 | 119, 728 |
| No branch per value or per row | 29, 125 | 46, 234 | 95, 564 |

The third row was a wrong guess. It cut the two loops from 28% to 15% of the first query's profile, but with dense hits its
branches were unpredictable, and mapping hits to rows became 39% of the last query's. Without branches, testing the values rose to
24% of the first. The final version skips 64 values at a time if none has a hit, and has no branch otherwise. On other logs
of the same size it took 17, 29 and 70 ms, with 97, 182 and 504 ms of CPU, so it is no faster than the second row beyond the noise.
Taking turns with 0.1.0 on a quieter machine, the first two queries took 17 ms against 65, and 26 against 104.

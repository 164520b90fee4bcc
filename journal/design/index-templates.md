# Templates and shapes on real logs

## The problem

A covering index is only as good as its shapes. The prototype had six, with hard-coded fields. Real logs have free text,
long values, alphabetic IDs and fields that multiply each other. The index must stay small on all of them, and may answer
"unknown" but never wrongly.

The format was written first, with limits that apply when a build ends and all values are known, and was then measured on
the samples and changed twice. Deciding at the end, and not while events arrive, keeps the first 64 values of a field
from using up a limit that a later, frequent value needs.

## Cardinality

Measured with the first set of limits. One segment covers all files of a set. "No template" is the share of events whose
message was reduced to its words.

| Set | Events | Shapes | Exact | Masked | Distinct variable words | No template |
| --- | --- | --- | --- | --- | --- | --- |
| cloud-services | 7,000 | 132 | 72 | 71 | 6,659 | 1% |
| kafka-cluster | 22,105 | 185 | 172 | 109 | 1,291 | 5% |
| online-boutique | 12,058 | 993 | 113 | 126 | 7,888 | 0% |
| openstack | 6,318 | 323 | 641 | 61 | 5,842 | 61% |
| postgres | 63,465 | 166 | 50 | 118 | 38,689 | 0% |
| syslog-time | 1,093 | 249 | 14 | 12 | 1,064 | 71% |
| train-ticket | 8,708 | 104 | 333 | 23 | 1,488 | 53% |
| web-access | 30,000 | 875 | 56 | 102 | 4,273 | 24% |
| generated payment, 1 hour | 6,400,103 | 55 | 54 | 0 | 814,565 | 0% |
| generated text, 4,096 more templates | 1,019,571 | 3,420 | 13 | 3,413 | 97,635 | 23% |

Shapes number in the hundreds, and variable words stay below about one per event. Neither was the risk that we expected.

## Wrong guess 1: the number of templates is the limit

It was their bytes. A few messages of many kilobytes exceeded the budget of 0.5% of the log, the builder raised the
minimum row count for all templates until they fit, and half of the events lost theirs. Three changes, made together: a
value over 1 KB has a template of its start, a long template needs more rows to be kept and else falls back to its first 96
bytes, and the budget is 3% before compression.

| Log bytes read | Before | After |
| --- | --- | --- |
| train-ticket, `success` | 4.35 MB of 5.26 | 0 |
| train-ticket, `error` | 24 KB | 0 |
| openstack, `error` | 962 KB of 2,501 | 375 KB |
| openstack, `instance` | 773 KB | 770 KB |

The index grew from 2.3% to 2.5% on train-ticket and from 5.2% to 5.9% on openstack. Lines of 5 KB were indexed at 123 instead of
41 MB/s, and their index grew from 0.4% to 1.5%. Allowing one message template per 16 events instead of 32 then took
`author*` on the generated text from 25 MB of log bytes to 0.07 MB.

## Wrong guess 2: tenants are served by the word directory

`tenant:t-204` was a masked template with a number of three digits, which the directory leaves out because it is in every
block. So the most ordinary filter read the whole log: 250-540 ms per node-hour in plain files, and far more in gzip.

Two fixes were considered. A numeric column for the digits after a prefix would serve `t-204` and not `acme`. A column of
*choices*, an index into the segment's list of the field's values, serves both, and was built. The filter now takes
70-75 ms and reads no log. The gateway's index grew from 3.32% to 3.51%.

Fields with more than 6,000 values in 32 MB keep the word directory, which suits their rare values. A frequent value of such
a field still reads the log.

## Numeric columns

Their first budget, 0.5% of the log, dropped a 10-bit column on 130-byte lines, which a test caught. Columns and words
now share one budget that has a minimum per event. `duration_ms>1000` over 6.6 million events went from 159 ms to 95 ms
by decoding only the needed sections, and to 67 ms by scattering only the needed column and remembering the verdict for
each small number in a table.

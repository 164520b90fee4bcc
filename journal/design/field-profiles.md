# Field profiles: indexing wide events

**Problem.** The builder kept each distinct masked value of a field until the build's end, and then counted words to choose templates. URLs, e-mail addresses
and statements rarely repeat. So a build of wide events filled its memory after 8 MB of log, one of access logs after 2 MB, and choosing templates took a third to a half of the time.
Each build also learned again that UUIDs and addresses are no fixed set.

**Choice.** A build leaves a profile for its stream: the fields that overflowed, and the frequent words of the varied ones. The next build masks all other words at once.
A small sketch makes a word constant when it becomes frequent, so a new error message does not stay a variable. A sample at the start of each build would need no state,
but was estimated at 2 ns a byte, and gives each segment other templates.

## Figures

MB/s of CPU time on one thread, merges included, on a VM whose load changed the rate of one binary by a factor of two. Only figures in one row are comparable.

| Change | Wide events | Access logs |
| --- | --- | --- |
| Profiles alone, one run each: generated; amplified | 93 to 158; 56 to 112 | 23 to 37; 31 to 35 |
| Fewer rounds of merges alone, median of three alternating runs | 112 to 121; 85 to 111 | 31 to 34; 40 to 42 |
| All changes, the same runs. They include the grams that searches for substrings got meanwhile | 74 to 121; 63 to 111 | 21 to 34; 30 to 42 |
| The direct parser for the combined format, with a faster timestamp: parsing alone, best run | | 256 to 646; 242 to 636 |

A build of wide events now takes 25 to 32 MB of log, and its peak memory rose from 38 to 60 MB, since one thread may now collect 22 MiB instead of 14.
Cutting an access log's message at the end of its request, and skipping skeletons for lengths that never match, were not timed apart.

## What failed

- A higher word count for a message whose values mostly end without a template: 32 to 35 MB/s on access logs, and a larger index. Reverted.
- Half as many stored rows for wide events below `warn`: the index stayed at 6.67%. Reverted.

## The floor, and what is left

The targets of 150 MB/s for wide events and access logs, and 250 for others, are missed. The floor is the parser and the read: about 1,400 MB/s for wide JSON, 640 for the combined
format and 160 for a Postgres log. For wide events the rest is flat, in instructions per byte under callgrind:

| Part | Instructions |
| --- | --- |
| Framing and parsing | 7 |
| Looking values up, and masking their words | 15 |
| Sorting and encoding the directories, with grams | 9 |
| Numeric columns, written once more by the merge | 4 |
| Choosing templates, copies and the rest | 16 |

150 MB/s would take a quarter less. An access log is split into words twice, as the message and as its columns, and gives 18 tokens a line.
Its message would have to be declared covered by its columns, which changes how queries decide a bare word.

Live logs take 1.3% to 1.7% of a core, since each byte is built twice: after 5 s, and again at 18 MB for better templates. One build would be about 1%, but profiles learn only from builds of 8 MiB.

## Size

The amplified logs take 3.8% in all and 6.7% on wide events, against targets of 3.5% and 6.5%. In percent of the log:

| Node | Starts, shapes, times | IDs and their directory | Columns | Word directory | Postings and stored lists | Tables |
| --- | --- | --- | --- | --- | --- | --- |
| Wide events | 0.33 | 1.48 | 2.51 | 1.51 | 0.73 | 0.09 |
| Access and Postgres | 0.80 | 0.01 | 1.97 | 0.94 | 0.94 | 0.03 |
| Online Boutique | 0.94 | 0.74 | 0.03 | 0.97 | 0.34 | 0.02 |
| Train Ticket | 0.55 | 0.35 | 0.21 | 0.81 | 0.17 | 0.10 |
| OpenStack, Kafka | 0.65 | 0.34 | 0.08 | 0.30 | 0.33 | 0.12 |

Each remaining part serves a query that would otherwise read the log, so none was dropped. Request IDs, which linking needs, take 0.6 points and half of the trace directory on wide events.

## Long retention

On 36 hours of wide events, an absent word reads 25 MB of index when cold, and a trace ID 0.2 MB. So the segments' summaries do not rule the word out. The likely cause,
which was not checked, is that a summary has one union of the lengths and letters of all words that its directory lacks. That backfill ran at 42 MB/s per core, against 70 for
38 minutes of gzip. It was not profiled, and it had the repeated merges that are now fewer.

## Tidy logs

A backfill of 0.9 GB of tidy JSON takes 2.9, 3.2 and 3.2 s of CPU time, against 2.6, 2.6 and 2.9 s in 0.2.0, in alternating runs. That covers all changes since, and was not split by cause.

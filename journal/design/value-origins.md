# Origins of values, file contexts and layout tables

## The problem

Release 0.2.0 gave wrong counts on ordinary logs, for four reasons in `formats`:

- One priority number said both what a name means and who wrote the value. So `service=stock` in a message replaced the configured
  service, a quoted user name could join another trace, and an OTLP attribute beat the record's severity.
- A frame parsed alone. W3C's `#Fields` could not name columns, and nothing told the zone in `10:00:00 -12` from the message `-12 items`.
- Each access log was a function, and level names and name priorities were `match` arms.
- Fast paths repeated those rules by hand.

## What was built

- **A rank is an origin and a priority** (`fields/rank.rs`). The parsers set the origin, and `fields/resolve.rs` alone compares.
- **The first 8 KiB are the file's context** (`context.rs`). It is stored in each extent and is part of its digest.
- **Products are rows** in `tables/`. One interpreter (`text/template.rs`) matches columns, backwards and forwards from a request line
  or forwards from a fixed position. Its byte filters, and the filter for ID labels, are derived from the rows.

The restructuring and the fixes were one change. To check it, old and new parsed all 275,330 events of the samples and of generated
logs, and every kind of difference was read. Outside new or unbracketed fields, 22 Postgres lines joined their records, and the
January lines of one file moved to the year nearer the modification time that the comparison assumed.

## Options

| Question | Tried or considered | Chosen |
| --- | --- | --- |
| Where the context comes from | Reading 8 KiB of each file at startup failed the test that a restart reads no log bytes. Carrying it in the read state fails for events that are read by offset | Stored in the extent. A `#Fields` line after the first 8 KiB is therefore not seen |
| Labels against message pairs | Dropping such pairs at parse time puts label names in the digest, so a new label rebuilds the index. It also hides klog's `pod="…"` once the path supplies `pod` | The field is marked as a mention. Filters match both, and aggregates use the label |
| `service=` in a message | Never taking it breaks loggers that end each line with it, as the generator's Java format does | It counts if most lines of the context have it and no service is configured |
| Placeholders | A list misses `scheduler`. Rejecting every value without a digit loses 7% of random 8-character IDs in base 36 | A list of stems with compounds, and English endings for long words. A test for pronounceable words alone lost about a tenth of the IDs that a generator draws from lower-case letters, so it now suffices only for values with separators |
| A zone that is off by hours | Correcting it would change indexed times whenever the guess changed | A notice |
| A missing year | The nearest year dates the first lines of a quiet file of over six months in the future | Up to 90 days after the modification time, if that is not after today |
| Layouts | Regexes with captures, not built: by estimate they cost as much as the rest of a line | Templates without backtracking |

## Speed

Instructions per line by cachegrind, for the loop of `examples/throughput.rs`: three passes less one, on up to 1.5 MB. The machine
was loaded, so times would have said little.

| Input | 0.2.0 | First version | Final |
| --- | --- | --- | --- |
| Generated JSON | 1,869 | +6.8% | +3.6% |
| Generated logfmt | 1,980 | +7.1% | +4.4% |
| Generated logfmt in Docker | 3,057 | +3.4% | +3.7% |
| Generated Java text | 2,307 | +7.7% | +5.7% |
| The same with 4,096 templates | 3,648 | +8.9% | +9.0% |
| Kafka state changes | 2,780 | +8.5% | +4.1% |
| Kafka controller | 10,564 | +56% | -2.4% |
| klog | 4,567 | +59% | +7.0% |
| OpenStack's nova-api | 9,637 | +20% | +4.5% |
| JSON in Docker (product catalog) | 5,545 | +13% | +8.0% |
| Postgres in syslog | 3,349 | +51% | +4.0% |
| Postgres, multi-line | 2,498 | +37% | +2.9% |
| Postgres with SQL comments, 164 lines | 12,769 | +28% | **+11.9%** |
| uvicorn | 9,027 | +18% | +8.6% |
| nginx | 5,850 | +18% | -0.4% |
| Apache | 8,912 | +24% | +8.5% |

The other 15 inputs are from -10% to +8%. One misses the limit of 10%: it is too short for skeletons, and each line has gained `duration_ms`.
Detecting a context costs 0.1 to 3 million instructions, once per file.

What gained, where it was measured alone:

- The label `tid` made `WHERE tid = 7` a rejected trace ID, which fixed its digits in the skeleton. Skeleton misses on those lines rose
  from 199 to 852. Checking the length first took Postgres in syslog from +33% to under +7%. The first guess, a full skeleton table, was wrong: 12% more capacity gained little.
- Settling tab-indented lines at once took multi-line Postgres from +11% to +3%.
- Fast paths for `Mar  5 10:00:00` and `05/Mar/2024:10:00:00` took nginx from +10% to +1%.

Measured together, these took the Kafka controller from +56% to -4% and Apache from +24% to +9%: filtering labels by their last
two bytes instead of one, searching for the start of the free text only as far as a pair needs, and caching the meanings of the tables' names.

Returning early from the search for separators gained nothing on pairs and cost 1.5% on lines with many colons, so it was removed.

## Checks

Mutated example lines (about 8 million inputs) found one column that lost its last byte. Lines of 2 MB of one repeated fragment found one
quadratic search, for the start of the free text, which now ends after 1 KiB.

# Choosing an event's IDs by its file's profile

**Problem.** A line often has several values that look like its trace or request ID: the logger's, and one in a callee's error
body, an SDK's message or a job's payload. The parser had to choose one. Each fix added a rank for one product, and broke the
logger that means the other reading: the fixes of bugs 1245 to 1247 and 1255 caused bugs 1299 to 1305, and the next ones bugs 1384 and 1385.
The [gate](parser-gate.md) measured what was left: of 1,728 hostile records after ordinary requests, 193 had a wrong ID, and so had 206 of 447 slot pairs.

## Options

| Option | Result |
| --- | --- |
| More ranks for products | Tried twice, see above. A rank cannot tell two loggers that write the same bytes apart |
| Put the line in every candidate trace | One failed request counts twice, as a `certain` match |
| The names in the first 8 KiB | The previous design. A startup banner hid them, and without them the parser guessed |
| A profile per stream | It would depend on rotation identity and on when the agent looked, so index, scan and oracle could disagree |
| **A profile per file, and a third outcome** | Chosen. `profile.rs` counts slots, and `fields/id_choice.rs` dismisses a rival only with evidence |

| Wrong IDs without a flag | Before | After | Flagged after |
| --- | --- | --- | --- |
| Ordinary records of 24 layouts | 0 | 0 | 0 |
| 1,728 payloads after requests | 193 | 0 | 115 |
| The same after a banner | 214 | 0 | 115 |
| The same, alone in a file | 214 | 0 | 399 |
| 447 slot pairs after requests | 206 | 4 | 154 |
| The same, alone | 230 | 4 | 390 |

No event of the samples changed or is flagged. Of the 115, all but one are a log with only request IDs that mentions a trace.

## What changed from the first design

- **Two usual slots are not a doubt.** "Flag any rival that is usual too" flags every line of a logger that writes `request_id` and `correlation_id`. Values
  of one author are now both the event's own, and the names' order decides. Two spellings of *request ID* stay undecided, since the second is an SDK's.
- **"Usual in most requests" trusted an outage.** If each of three requests logs an error body, its slot is in most requests. That test now excludes JSON in the
  message and slots whose events are mostly warnings or errors. A slot of every line also outranks one of every request.
- **The start and the end of a message are two slots.** As one, `TraceID: A callee reported TraceID: B` was a batch of two traces.
- **A pair and a label are not one author.** Treating any two values at the end of a line as neighbours left 5 more payload records and 3 more pairs wrong.
- **`ContextMembers` stays.** It also decides whether the object after `Slow query` supplies the time and the service. Its rules for Monolog are gone.
- **ASP.NET Core's problem details are now undecided,** where a rule for their members gave the right answer. They are one case of bug 1245.
- **Sampling by line lost pretty-printed JSON,** whose slots need the whole object. Framing the sample would cost as much as reading it, so an indented line continues a record.

## Cost

Counted by callgrind in a release build, on the 163,589 uncompressed lines of the samples.

| Step | Reading, instructions per line | Detecting the context of all files, million |
| --- | --- | --- |
| Before | 6,882 | 101 |
| First version | 6,984 | 246 |
| Reuse the decoded ID, stop at the first word after the value, and parse at most 256 records | 6,929 | 235 |

The sample parses only records that have a label such as `trace…=` or 32 hex digits. A MiB without IDs then costs 3 to 6 million instructions, where parsing it costs
20 to 30. The sample keeps its counts in memory while it is incomplete, so a growing file has only its new bytes read. A change of the profile changes the
format's digest and rebuilds that file's index, which is at most 1 MiB of log.

## Why no rule can fix the rest

Each pair has the same bytes, and a flag on the first would be on every line of the second.

| Wrong | The ordinary log with those bytes |
| --- | --- |
| A payload fills the usual slot, and the logger's equally ranked slot is absent from the sample. `invalid body {"requestId":…}` in a file whose logger appends such objects is one case (bug 1305) | `Slow query {"requestId":…}` (bug 1255), and every line with a rare foreign ID beside the usual one |
| A foreign ID in a standard slot: a caller passes another trace as `trace_id` | Every structured log with a trace ID |
| A foreign pair beside the own: `replaying trace_id=T request_id=R` in a log of request IDs | The one line of a request that links its two IDs, if tracing is sampled |

Tests: `id_profiles` in `formats` and in `storage`, and the gate.

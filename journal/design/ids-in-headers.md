# IDs in a second header and in captured headers

**Problem.** With real software, `trace ID` returned 39 of 50 lines. Three layouts had an ID that the parser did not read.

| Layout | Cause | Rule |
| --- | --- | --- |
| `ERROR payments [UUID] declined` | `payments` may be a verb, as in `Deleted [UUID] from the cache`, so only a name with a dot counted | The [profile](id-profile.md) decides: another line has an ID in that column, or most lines have one after a word that does not start a sentence. Otherwise the event is undecided |
| Ruby's `I, [time] INFO -- : [UUID]` inside syslog | `I,` counted as the message's first word | The letter and the names in the date of a second header are no words |
| Traefik's `request_Uber-Trace-Id`, HAProxy's `{…}` | Only some prefixed names were listed, and a column had to be a request ID | `HEADER_PREFIXES` apply to every header's name, and a column in the form of a propagation header is the trace |

**Rejected.** Parsing the text after each syslog header as a second line would double the cost of those lines' headers. Prefixes of responses (`origin_`, `downstream_`, `upstream_http_`) are
left out, because `origin_trace_id` in an application's log is another trace.

**A payload's `severity`.** It replaced the numeric `level` of pino and bunyan, since any name outranked a number. A usual number of 10 or more now wins. If every
sampled record has both and they disagree, the level is undecided. A single digit still yields, because transports set one for all lines.

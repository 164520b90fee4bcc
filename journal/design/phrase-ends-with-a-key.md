# A phrase can end with a key

**Problem.** `"throttled tenant"`, copied from `msg=throttled tenant=t-4`, matched nothing. Names counted only for a phrase with `=`, `:` or `"`.

| Option | Cost |
| --- | --- |
| Names count for every phrase | No word of a phrase rules a segment out, since any may be a name |
| The parser adds `or (tenant:* and "throttled tenant=")` | The diagnosis reports `tenant` as an unknown field, and the oracle needs the same rewrite |
| Only the words after the last space may be a name | Chosen. By itself it would stop `reset` in `"connection reset"` from ruling a segment out. So a segment's summary lists the first words of its names, in at most 1 KiB, and none for JSON |

These were compared by reading, and not timed. The index's version is raised.

A pasted `parcel=P7` still tests only the field. Matching `?parcel=P7` too would let any client of a web server write into `service=…` or `status=…`, and would
change the counts of existing queries. A search for one pair with up to 1,000 matches counts the URLs in one more request, and a notice gives the phrase.

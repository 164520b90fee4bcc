# Competing names for a level, a service and a time

**Problem.** The order of names chose between two fields. The gate's slot pairs showed a wrong level or service, without a flag, in each pair where the logger has the less usual name (`svc`, `dd.service`, `priority`),
and a wrong time in a file's first record. Reversing the order only trades one logger for another.

**Levels and services.** A logger writes its field on every record, and a payload's is on some. The first 8 KiB give each field a record count, and say whether it was ever alone. The prevalent name supplies the role.
Another value of the same origin is dismissed only if its field was never alone, and the supplier was alone or on more records. Otherwise the event is undecided.

| Option | Result |
| --- | --- |
| Only make the service prevalent, as the level is | Fixes `svc` after ordinary records, but not two names on every record |
| Only *alone* or *not alone* as evidence | Flags a payload's `priority` if the logger writes both `level` and `severity` |
| Let a prevalent `priority` or `fields.level` win | Wrong for a logger that omits its default level. They are undecided instead |
| The ID sample of 1 MiB | It parses only records with an ID, and already costs too much |

A logger that really writes two different services on every record is flagged: its bytes are those of `dd.service` beside an interceptor's `service`. Only queries whose answer differs have a gap.

**A first record's time** has no previous event to compare with. Flagging each first record with a far `created_at` would flag ordinary logs. So a name is confirmed by a record that has no other time, or by two consecutive records
within an hour. journald's `__MONOTONIC_TIMESTAMP` was a false rival in the first attempt, and is now no time at all.

**A record in a syslog line** is a buffered logger's or a printed payload. It is undecided if the header is over a minute away. The test is made when the event is emitted: in the parser it would depend on digits, and
cost such logs their skeletons. Testing only events that are far from the previous one misses a payload in a quiet log.

**What stays, and why.** After zerolog's `{"level","time","message"}` records, take `{"ts":"10:00:01","time":"10:30:00","message":…}`.

1. zerolog wrote it at 10:30, after half an hour of silence, about a job with `ts`. That is ordinary.
2. A second logger wrote it at 10:00:01, about an appointment's `time`.

The files are equal, and both times fit the previous event, so a flag for the second flags the first. `a_time_within_an_hour_of_the_previous_event_counts_until_the_source_names_another_field` builds the file, and shows that
`fields.time` gives each answer. Likewise a record that reaches syslog 55 s late equals a payload that is 55 s old: `a_record_in_a_syslog_line_is_undecided_if_the_header_has_another_time`.

The same holds for a level or a service. If the first 8 KiB have `svc` alone and a later record has `svc` and `service`, that is a payload in an ordinary log, or the first record of a logger that has changed its name and prints the old one as data.

A file's only line, `TIME INFO started service=billing`, names either its own service or one that it has started. Flagging it would flag every new log whose first line mentions a service.

**IDs that 0.3.0 read rightly.** The usual slot dismissed four kinds of own ID. Each is now undecided: a value with the same name and position, which `fields` cannot tell apart; a received `X-Request-ID`; any ID in a line that starts
unlike the sampled ones, which is another logger's; and none at all, in `invalid body {"requestId":…}`. The last has the bytes of `Slow query {"requestId":…}`, so that is undecided too, unless the logger's objects have two members in common.
Keeping every namesake flagged `TraceID: A callee reported TraceID: B`, which the positions decide.

# Recognising logs without configuration

## Problem

The index stores frame boundaries and parses single frames again on a fetch, and a backfill starts in the middle of a file. So a
line's meaning cannot depend on what was sniffed from its file. And real layouts are too many for one rule each.

## Decisions

- **Each frame is recognised alone, by form.** Columns are searched for a timestamp, a level and IDs, up to the first words of a
  sentence. Only syslog, klog, access logs and OTLP have rules of their own. A property test and a fuzz target check that a
  frame gives the same events alone, and in chunks of any size.
- **Two rules for continuation lines.** OpenStack dumps HTTP responses at the left margin, and Kafka's exception lines are not
  indented, so after a timestamped text line everything continues the event until a line plainly starts one. That rule would merge
  a whole file without timestamps, or a container's separate output lines, so elsewhere only stack traces and indented lines
  continue. With both, the samples' record counts hold: 22,105 for Kafka, 3,544 for Postgres, 8,708 for train-ticket.
- **A wrong guess must not hide a word.** The header and message of a text line cover all its words, and everything else is
  derived from them. Columns leave the message only before a separator, and only if they look like a logger or thread.
- **A missing year** is the last one that is at most 7 days after the modification time. The nearest year would put March in the
  future for a file that runs from March to December.
- **A time of day alone** was at first no timestamp, so logback's default layout gave every event the file's modification time.
  Dating each line from that time would fold a file of several days into one, and make the index and a scan disagree. Counting
  midnights forward from a fixed start would date new lines days too early after an idle weekend. Both were rejected on paper.
  Now the start is derived so that the last event fits the modification time. It is part of the parser's state, so chunks and
  extents from another start count as absent. A new such file costs one extra pass, and two if it spans several days.
- **Datadog's decimal ID is not joined with a 128-bit ID.** That would need keys of only the low 64 bits, which merges distinct IDs.

## Trial on other logs

After the samples and hand-written cases passed, the parser ran on 192 non-empty test logs of the lnav project that are not in
the samples. It found a timestamp in 166 of them and a level in 1,215 events. After the fixes below, 171 and 1,274. These files
were tuned to, so the second pair of figures is not a test. The files still without timestamps are mostly uptimes, times of day,
prose, TAI64 and French month names.

| Fault | Fix |
| --- | --- |
| `10:22:40,672:DEBUG:text`, and a `{}` column before the level | Skip the colon; stop only at `{"` |
| `lvl` and `msg` inside `@fields` | Look inside the objects that loggers wrap their own fields in |
| An unescaped quote in Envoy's user agent made `b` the request ID | Require 8 bytes |
| `20120702.102240` | Accept a dot between date and time |

A second trial used 128 lines written from memory of products' default layouts (`cases/products.txt`), of which 29 had a wrong time, level, message or
service. Four were dropped as rare or ambiguous: NestJS's `LOG`, Serilog's `VRB` as trace, Zabbix's header, and octet-counted syslog. The fixes for the others cost 0.2%
more instructions on generated JSON, up to 1% on the other structured logs and 2% to 4% on text (callgrind, 1,000 lines each).

## What failed

- An OpenStack continuation line starts with `1530160921`, which was read as an epoch time and a new event. I made epoch times too
  weak to start an event, and Zeek's logs, whose banner has a calendar date, went from 204 events to 7. Now only whole seconds are
  weak, and not after a banner.
- Accepting `started_at` as a fallback time dated a text line by a pair in its message. Weak names now count only in JSON and logfmt.
- Any level name as the first word made `Alert sent` fatal, and outranked syslog's priority.
- `INFO Retrying - attempt 2` lost `Retrying` from its message, as if it were a logger's name.
- The rule that ends an unfinished container piece at a line with a time and level would have split a line that was cut just after its
  date. It now also requires a level in the first piece, and a test cuts lines at every byte.
- UTF-16 was decoded line by line, and passed its test. But splitting at the byte 0x0A cuts characters such as U+4E0A, and a
  line that starts with one cannot be recognised alone. It was removed, and the file reader reports such a file as unreadable.

## Fuzzing

The log target found one fault: the level `ERRO2` gave a derived field `ERRO`, a word that the line does not have, which breaks what
the index assumes about derived fields. The other four targets found nothing.

## Lone CR as a line end

A CR-only file was one event. Ending lines at any CR in the parser would split progress bars and let a message forge an event, and
every search for a newline would have to change. Instead the fingerprint decides per file, and the reader replaces CR with LF, which
keeps offsets. Other files pay one branch per read (not timed). The rule looks only at the text before the first LF, so that
growth cannot change it for events that are already indexed.

The first rule applied to the whole file, and also took any file with a CR but no LF in its first 64 KiB. A review broke it with two
ordinary files: one began with ffmpeg's progress (`time=00:00:01.00\r`), the other with a 90 KB progress bar. In both, later events
came back with LF in place of CR, and in the first a CR in a message started a new event. Now CRs are replaced only before the first
LF, and only if two parts have a time. The cost: a CR-only file without times is one event again, and so are the lines after an LF
in the first 64 KiB of a CR-only file. Deciding by the share of CRs was not tried, because growth could then change the decision.

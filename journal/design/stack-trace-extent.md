# Where a stack trace starts and ends, inside every envelope

## Problem

The framer knew which lines can be in a stack trace, but not where one ends or which lines can have none. So 50 exceptions were one event (bug 1953), a
traceback joined the previous request (1736) or a start-up line (1942), and each envelope had gaps of its own (1743, 1763, 1944, 1948, 1954). All were `complete`.

## The end

`TracePhase` in `framing/trace_extent.rs` follows each event's lines. Frames end a stack trace of Java, Node, .NET or PHP, and the exception ends Python's. The next
exception or `Traceback` then starts an event.

| Ordinary input with two stack traces in one error | What keeps it whole |
| --- | --- |
| `Caused by:`, `Wrapped by:`, Jetty's `Caused by:` on a line of its own, `NestedThrowablesStackTrace:` | A stem of `CAUSE_STEMS` |
| Python's chains, `RemoteTraceback` and `Original Traceback` | The line before ends in a colon, or is `"""` |
| `log.error("failed: " + stackTraceText, e)` | The blank line between them, inside a record. Spring Boot ends each stack trace with one, so the first `printStackTrace()` after it still joins. journald and syslog drop blank lines |
| A remote traceback in an exception's message (bugs 2324 and 2325) | The record's prefix with the same time, or a stem of `REMOTE_STEMS` |
| Jenkins's `Also:` | Its frames have two tabs, and end nothing |
| `logger.warning(f"…{format_exc()}", exc_info=True)` | The first traceback starts on the record's first line |
| A record that lists its attempts' exceptions | Nothing (bug 2233). A printed stack trace after a logged one has the same form. Joining both would count any number of printed exceptions as one again |
| Go's `main.handleError`, which looks like an exception | Go's frames end nothing |

## The start

`INFO Server startup` with a later `printStackTrace()`, and `log.info("closing", e)`, have the same bytes.

| Option | Result |
| --- | --- |
| Always split | Not built. It makes an error of each exception that a library logs at `debug`, and takes its trace ID |
| Split, and mark the boundary | Not built. Every count that includes either event would be `partial` |
| Join, and mark the level unless the record mentions a failure, ends in a colon or repeats the exception's message | No file of the samples got the mark. But the random logs of the end-to-end properties add stack traces to any record, as `log.debug("releasing", e)` does, and 9 tests saw `partial` results on those healthy logs |
| The same, only after a record about a start-up | Kept. After any other record, only a pause decides (bug 2232) |

An access line, a JSON record and a line that is no logger's record have no stack trace of their own, so there the split needs no mark.
A pause of 2 s in the write history also splits. That evidence is lost when the history merges its spans, and the two are then joined (bug 2231).

## Syslog

The first plan was more cases in `prefixed.rs`, which knew Java's lines behind a syslog header. Each runtime would have needed its own, and a message's second line has no
form. Instead syslog is an envelope: `entries.rs`, which joined the journal's entries by process, takes any `Entry`, and the container's rules see the unwrapped line.

Unlike the journal, syslog does not tell a line of stdout from a whole record. `sudo` indents its user name, and the kernel its call traces. So lines join only up to one that is evidence:
a stack trace, or an indented line after a level.

Parsing each line's header in the framer costs about 1,500 instructions, against 4,000 for the whole read. `EvidenceFinder` tests each line once, 48 lines ahead, with
the tests that the framer made anyway. Only the lines before evidence are parsed. It is an optimization alone: near the end of the input the parse decides, so a growing log has the same events.

A scan splits a large file at boundaries that it finds in samples of 128 KiB. The generated test showed an event that spanned a whole sample, so a gap has at most 64 KiB.

## Cost

Instructions of the read loop, by callgrind. The events, levels, times and IDs of all samples are unchanged.

| Input | Change |
| --- | --- |
| The samples | +0.7% to +2.0%, and up to +5% on two of about 100 KB or less |
| Syslog without stack traces | -1.9% to +0.7%. RFC 5424: +3.2%, and +28% before its message was found by counting columns |
| Syslog in which 6% of the lines are stack traces of four processes | +23% |
| The same lines in a plain file, CRI and the journal | +1.0%, +3.6% and +1.3% |

Forcing the boundary test inline made the samples 0.5% slower.

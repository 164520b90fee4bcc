# Extracted fields, aliases and the units of durations

## Problem

A `pattern` that captured only HAProxy's trace ID removed the timestamp and every column, and `fields` refused `status`. So `status:5xx` omitted all
470 of Traefik's 502s, which it logs as `DownstreamStatus`, and no config could change that. `duration>100ms` skipped its `Duration`, a number of
nanoseconds, with a `complete` answer.

## Decisions

**Both are parser settings.** The groups and aliases are ordinary fields, so the index, a scan and the reference need no code for them. Changing them
rebuilds the index. A source with `extract` has no skeletons, because a regex can look for certain digits. Rewriting queries would have avoided the
rebuild, but an extracted trace ID must be in the index.

**A configured value replaces a logged one of its name.** Keeping both was the first plan. An aggregate takes the first value of a name, which is the
logged one, or counts both.

**The JSON of three proxies has built-in aliases.** A record is searched for their markers only once the name table has seen one, so other logs pay one test per record.

**A unit is part of a name.** Traefik's `Duration` is a spelling of `duration`. Giving it the value `162691438ns` would have added a word that the line lacks,
which the index and the scan's prefilter assume never happens. It has the alias `duration_ns` instead, and `duration>100ms` also tests the name with each
unit. That finds HAProxy's and Envoy's `duration_ms` too.

**Any other plain number is a gap.** zap writes seconds, slog nanoseconds and others milliseconds under the same name. After the selection, a second one
finds the events whose result depends on the unit. The first version compared the same field in that selection, so it checked itself without end; its
comparisons are now marked as implied. The alias `took_ms = "took"` decides it.

**A configured `service` outranks only guesses:** bunyan's `name` and a proxy's `ServiceName`. Outranking every `service_name` was rejected, since the
source's `service` is documented as the default for files that several services share.

**Lists and letter case are query rules,** so they hold for every layout of the field: addresses with a name among them, `…flags` with commas, and
HAProxy's `termination_state`. Splitting every value at commas would make `1,250` two values.

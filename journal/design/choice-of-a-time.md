# The choice of an event's time

**Problem.** A frame alone does not show whether its timestamp is the logger's. `Last-Modified: …` dated a crash to 2025, a local `time` outranked the `@timestamp`
beside it, and a payload's `time` replaced go-kit's `ts` (bug 1310).

**Decision.** The parsers still choose from the frame. `time/review.rs` then compares that choice with the previous event, the record's other time fields and the
file's first 8 KiB. It runs only after a step of 10 s, or on each record of a file whose sample has two loggers or two zones, so a busy log pays one comparison.

| Option | Why not |
| --- | --- |
| Track competing fields while parsing | Such records would lose their skeletons, and every record would pay for the bookkeeping |
| Take the field nearer to the previous event | After a pause of an hour, a payload with the previous run's time would win. The event keeps its reading and gets the other as a mark |
| Always prefer a zoned field | A payload that is exactly an hour old looks the same. The zone wins only if the two agree to 2 s, and the sample does not show the local field alone |
| Refuse every timestamp after a label | A script that prints only `Started: DATE` would lose its dates. The rule needs a file whose records start with their time, or a label such as `Expires` |

**Wrong guesses.** Comparing each record with its predecessor flags only the first of a run of misdated records, so the reading nearer to the past becomes the reference.
A first version also flagged a container's records, whose runtime's time is never in doubt.

**The repeated hour.** A step back of *s* is a late line, or a pause of an hour less *s*. The limit was 5 s, so one slow request moved the rest of the hour. Now up to 5 minutes
is late, 30 minutes is the second pass, and between them the lines are marked until the time returns to where it left. In a file that a rotation has started in the second pass
the limit stays 5 s: with 5 minutes, `02:00` and `02:59` of such a file read as a late line. A real sample has an hourly job that writes for 40 s, so a step back to the start of a burst
that followed an hour's pause is the second pass too. An hourly job that writes within 5 s shows no step, and both of its runs are dated in the first pass.

**The wrong zone.** The check compared only the file's last timestamp with its last write, and gave a notice. It now uses the last timestamp without a zone, and gives a gap.
A gap for every match of the old check would flag 13% (4 of each 30 minutes) of the files that were copied, or that end in later output, within a day. So a difference to the
west needs the last line to be dated, and either UTC's offset or a file that the agent saw grow.

**Cost.** Instructions per line on the first 1.5 MB of 15 sample files, by callgrind: +0.8% on average, from -0.4% to +2.8%, which is about 30 instructions in a busy log. Keeping the
state of the repeated hour in each event's record of its time cost +1.3%, so only the review writes it now.

**What is left.** A payload's time within an hour of the previous event, if its logger is not in the first 8 KiB. A file's first record, if its own time has a weak name such as
`date` and a payload has a usual one. A date at the start of a message, or after one word, in a file without timestamps.

**Tests.** `time_choices` and the gate's pairs of times in crates/formats, and `a_log_in_another_zone_than_the_hosts_is_a_gap`.

# Copies of one record: evidence instead of a comparison of words

**Problem.** A logger with two handlers writes one record to two files, and `times 2` must not be certain of it. Nine fixes (bugs 803, 986, 987, 1054, 1083, 1085, 1187, 1198
and 1321) compared the words, operands and layouts of two lines to guess whether they were one record. Each made the opposite input wrong, since a text line does not show where its
columns end. Handlers that read the clock themselves (987) and different columns (1085) were still false `certain` matches.

**Options.**

| Option | Result |
| --- | --- |
| More rules for words | Tried nine times. `shop retrying` and `views retrying` are the same bytes as one record and as two |
| Never certain across two files of a node | Right, but two services of one node could never repeat a step (bug 986) |
| Certain only with evidence that no formatter changes | Chosen |

**Rule.** Two events within 500 ms are distinct if one name has different values in both: the level, service, span ID, a message field or an integer. So are those of two containers, of paths that
differ only in numbers, and of a source with `has_copies = false`. Two winston transports differed by up to 96 ms in 200,000 records, and the bound is that of clock skew.
Some bound is necessary: a copy that is a second late and a retry after a second have the same bytes, and doubting the first would doubt every retry that moves to another file.
With only levels, services and span IDs as evidence, none of the 1,270 matches of `{level>=warn} times 2` and 25,235 of `{*} times 2` in five fleets of real logs became `possible` in a simulation on parsed events.

**Per file, not per node.** A node used to report one bit. With 500 ms in place of equal timestamps, one `error.log` would have cost the certainty of every other pair of files on its node. It now names the
logs that have a pair without evidence. A list of traces would be finer still, but its size has no bound, and links rename traces after the count round.

**`then` had the same fault.** An error that matches both steps of `{timeout} then {level:error}` precedes its own copy by 1 ms. Events with several steps of one sequence are now treated as one more
repeated step. They are compared only if the node reads its tuples anyway, so a broad `then` makes no further scan.

**Cost.** A node with one stream, or whose logs all have `has_copies = false`, skips the sort of its tuples. Other nodes read more events in the count round, since more of them are within 500 ms than had equal times.

On 8 generated nodes, and on the real logs of OpenStack, Online Boutique, Train Ticket and a stack of ordinary services, `{*} times 2`, `{level>=warn} times 2` and `{*} then {*}` have the same certain and possible counts as before.
So has the flagship on the generated nodes. In the owner's benchmark, the first version of this test and that for undecided events added about 2% to the instructions of the flagship's pattern. Both now start with one cheap pass, which leaves under 0.5%.

**Wrong guesses.**

- Testing only the events of the match that was found seemed a cheap shortcut. Which match is found depends on the order of the events, so an owner and the client could disagree.
- The first oracle marked runs of rotations instead of logs, and rejected a right answer in a log whose rotations overlap.

**Numbered files.** `handler1.log` and `handler2.log` with one record passed for two instances, a false `certain` match. Numbers in paths are now evidence only for events whose timestamps do not overlap. The keys decide that,
so instances cost a sort and no read of events. Dropping the rule altogether would also cover numbered handlers that each read the clock, but would doubt every retry that moves between two instances of a host within 500 ms
and logs no attempt, process or span. That case is a stated assumption. One line at .100 in `a1.log` and the same at .101 in `a2.log` are the bytes and file times both of two handlers and of an ordinary retry on another worker, so flagging one flags the other. No config setting decides it, only the files' names. The oracle had let any copy be `certain`, since copies lowered only its lower bound. It now rejects a certain `times` that needs equal records of two logs.

**Left as it was.** A node of release 0.3.0 still applies its own rule to its files.

**Copies with only the request ID** were looked for in the newest 4,096 overlapping events, and assumed absent elsewhere. An older copy was then a false `certain` match. All are now compared up to 32,768, past which their files are in doubt.

**Tests.** `copies` end to end, `a_copy_with_a_later_timestamp_is_no_certain_repetition`, and the exhaustive search and the oracle, which have the rule too.

**Why the bound is an assumption.** A copy that is written a second later has the bytes of a retry that another component logs to its own file. Flagging it would make every repetition across two files `possible`.

# The bounds of an event without a timestamp (bug 1241)

**Problem.** `then` and `within` took an inherited whole second to be at most 10 s early, and an inherited fraction or a write time to be exact. With a Rails
request that took 20 s, the true order had an exact 0 and the reverse was `certain`.

| Option | Result |
| --- | --- |
| No bounds: `[t, ∞)` and `(-∞, t]` | Needs no data, but no order with another file is ever certain in one direction, and every reverse order is a `possible` match |
| One distance per node and query, sent to the owners | One quiet night in one file widens every undated event of the node. It needs a new round trip, and the fetch needs the same numbers |
| A distance per block of the index | A scan knows it only after it has emitted the tuples, so scan and index would count differently |
| **Bounds in each event's resolution** | Chosen. Shapes, tuples and lines already carry the resolution, so the index, the join and the fetch agree without new plumbing |

Only the last was built.

**Encoding.** 12 bits: the unit, and a class each for the lead and the delay, which double from 625 ms. A factor of 4 would halve the shapes of an undated file, but
makes a bound of 45 s one of 160 s. A batch has the bits above the steps, where 0.3.0 ignores them, and all zeros are that release's inherited second.

**The next timestamp.** The write history bounds only what the agent saw arrive. For older content the bound is the next timestamp, which a streaming parse has not
reached. A second parser runs ahead. To parse a busy log only once, it first tries a timestamp 16 KiB ahead, which bounds all events before it if it is within 10 s.
The floor of 10 s is what makes that shortcut give the same bounds as an exact search, and it allows for loggers that write a request's start time.

**What failed.**

- Reading ahead at the end of each buffer needs a second decoder, which for xz starts at byte 0. The parse now leaves those events for its next buffer.
- Taking the last event of a *first* listing to have exactly the modification time gave a plain file and its archive different answers (`random_logs_give_one_answer`).
  That time may be a copy's, so it is only an upper bound.
- Using a clock measurement only if it covers the whole interval was wrong: it drops an offset beyond the bound, which hides matches.

**Cost.** More matches with such lines are `possible`. The history has modification times and not the times of listings, so the first lines after a pause
may lie anywhere in that pause.

**Tests.** `time_bounds` in crates/storage/tests/rotation, `sequences_with_write_times_and_inherited_fractions_equal_an_exhaustive_search`, and three in `certainty`.

# Bug 814: Two IDs with one fingerprint count once

Found by the review of the project's records, run by a model. **It is a stated assumption.**

**Symptom.** Two keys that were constructed from the cluster's seed gave an exact count of 1. By chance, that happens in 7 of 10 million queries over 5 million traces.

**Cause.** Tuples, filters, links and the index name a trace by 64 bits. Only returned traces are compared by their whole IDs.

**Not tried.** Wider fingerprints change the index and every packed format, and only lower the probability. Comparing whole IDs would read every counted event from the log.

**Why no narrow fix exists.** IDs are longer than fingerprints, so some two have equal tuples. Logs with both, on two nodes, then give the join the same input as logs with
only one, and no node alone can tell the cases apart. An exact count therefore needs the whole ID of every counted trace to reach an owner. The index does not hold them by tuple, nodes of
earlier releases do not send them, and a 128-bit ID would take a tuple from 11 to about 19 bytes.

No width of fingerprint ends this, since a `--key` value may be longer. In a fleet with f0cb4ee no fix is possible, and in any other it is a new index and join protocol.

**Proof that it is a bound of the design.** Keys have any length, so every fixed width has two keys with equal tuples. Take one log with key A on node 1 and key B on node 2, and another with A on both. Each node sends the same
tuples in both histories, so the join cannot tell them apart. Flagging the first would flag every trace with events on two nodes, which is the ordinary one. Only whole IDs decide it, and reading those from the log for millions of
counted traces is the scan that the index exists to avoid. The risk grows with the square of the count, so it is real only where that is dearest. Returned traces are read anyway, and are verified.

| Width | Bytes of a tuple | Collision among 5 million traces |
| --- | --- | --- |
| 64 bits | 11 | 7 × 10⁻⁷ |
| 80 bits | 13 | 1 × 10⁻¹¹ |
| 128 bits | 19 | 4 × 10⁻²⁶ |

Sixteen more bits are worth adding with the next change of the tuples' format. Until then, docs/promises.md states the bound.

**Test.** `known_issue_814_keys_with_one_fingerprint_are_two_traces` constructs a collision for a known seed, and is expected to fail.

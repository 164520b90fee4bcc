# The wire format

**Problem.** Messages were postcard, which is positional, and the domain types were the messages. Any new field meant a new protocol version, so each half of a fleet
answered for itself during an upgrade. The replacement must not add bytes or CPU to a flagship, lines must stay forwardable, and a new field must be a line or two.

## Candidates

15,600 generated lines with the 15 fields of a flat record, as a fetch returns them. Thread CPU time, the best of 25 runs. The last column is a record with two fields set, like a leaf's small messages, which are too short to compress.

| Format | Bytes | With zstd | Encode, ms | Decode, ms | Sparse record, bytes |
| --- | --- | --- | --- | --- | --- |
| postcard, without tags | 4,475,607 | 718,924 | 1.2 | 2.8 | 22 |
| MessagePack with field names, through serde | 6,607,352 | 741,116 | 2.9 | 12.4 | 159 |
| Protobuf (prost), copied to and from wire structs | 4,491,207 | 762,546 | 1.9 | 4.1 | 12 |
| CBOR (minicbor) with integer tags, empty fields left out | 4,501,352 | 730,769 | 2.6 | 3.4 | 13 |

Names need no work at all, but a flagship has 5,000 small messages. Protobuf and CBOR are level. Protobuf needs a second struct and two conversions for each of
about 50 domain types, and a field that a conversion forgets is silently dropped. minicbor's own derive would put the tags on the domain types.

So two macros list each type's tags, and minicbor encodes. The domain crates know nothing of the wire, nothing is copied, and a field without a tag does not compile.
The price is about 650 lines of our own, and public fields on `Aggregate`, `Sketch` and `LineContent`.

## In the product

The commit before the change against the one with it:

| Flagship | postcard | CBOR |
| --- | --- | --- |
| 1,000 simulated nodes, bytes between agents | 3.95 MB | 4.12 MB |
| 100 processes, bytes between agents | 1.678 MB | 1.672 MB |
| The same, CPU of all agents, both fleets running at once, median of 5 × 20 queries | 502 ms | 498 ms |
| The same, CPU of the coordinator | 33.7 ms (21-40) | 38.0 ms (36-50) |

The coordinator's figure looked like a regression of 12%, in three alternating runs too. A profile of 80 queries on each, again at once, gave 41.7 ms for postcard and 39.0 for CBOR,
of which the codec's own symbols had 0.6 and 0.8 ms. So on this loaded machine the difference is within the noise. It was not measured on an idle one.

## Feature levels

Tags alone are not enough: an older node ignores a new option and answers another question, and an older relay drops a new field when it merges.

| Option | Outcome |
| --- | --- |
| Gossip the fleet's lowest level | Not built. It is stale after a rollback, and one dead node would hold the level down |
| Start at the coordinator's level, and restart when a node refuses | Not built. It costs a round and a second snapshot |
| Run the first round at the level that the request needs, and learn the nodes' levels from it | Chosen. It has no state between queries. A first round can gain only fields that may be ignored |

The level is part of a task, so a reply that is cached at one level is not used at another.

A fleet of 100 agents from two real builds, alternating, where the newer one had several more fields, answered 20 of 20 mixed queries rightly.

Recording a leaf's replies and replaying them to a newer coordinator would be the strongest golden test, but any change to the planner breaks it. The golden files hold
the schema, the packed formats and answers to the client instead.

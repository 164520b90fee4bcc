# Bug 516: many large aggregates at once take an agent past 256 MB (open)

- **Found by** the review of the project's own records, run by a model.
- **Symptom.** Two agents with 500,000 lines each, nearly all in groups of their own. One query peaks at about 160 MB. With 32 at once:

| Peak of each agent, MB | `stats --by ip,plan` | `stats --by ip` | `patterns` |
| --- | --- | --- | --- |
| Two runs without the attempt | 581, 474; 479, 550 | 425, 419; 434, 422 | 520, 569; 476, 546 |
| With it | 614, 564 | 420, 415 | 491, 451 |

- **Cause.** Only the scan of a slice needs a permit. No budget counts the aggregate between slices, the encoded reply that a node keeps for hedges, the replies in transit, or the coordinator's merged aggregate.
- **Failed attempt.** A scan kept its permit until its slice was encoded, and beyond unless it could reserve its aggregate. A coordinator merged one large aggregate at a time.
  That gained nothing, and was removed. Probably the encoded replies, a few MB each on the node and again on the coordinator, then wait in its place. No heap profile was taken.
- **Not built.** A node that waits for memory until its reply is no longer needed can deadlock with another node. Dropping the kept reply makes each hedge and revision scan again.
  Evicting groups under pressure truncates answers that are exact today. Admitting large aggregates fleet-wide needs their size in advance.
- **Test.** `known_issue_516_many_large_aggregates_exceed_the_memory_bound` in crates/insitu/tests/end_to_end/host.rs is expected to fail.

# Bug 939: `stats --top` omitted a counted node that was lost before its second scan

Found by the independent test of the core under faults, run by a model.

**Symptom.** An exact count of 651,000 with the node's whole range, but without its top group of 50,000 events.

**Cause.** The rows of the second scan replaced those of the first, although they lacked the node.

**Fix.** A scan that has lost anything is discarded. The rows are then those of the first scan, and `truncated`. Likewise, `--by first_error` is `truncated` if a timeline that decides a group has lost events.

**Test.** End to end: `top_groups_have_the_events_of_a_node_that_is_lost_after_the_count`. The flag of `--by first_error` has none.

**Cost.** None.

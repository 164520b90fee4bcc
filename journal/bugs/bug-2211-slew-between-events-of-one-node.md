# Bug 2211: `within` ignored a fast slew between two events of one node

- **Found by** a model, while it fixed bug 1804.
- **Symptom.** Under chrony's default slew, retries that were 2.1 s apart were a `certain` match of `within 2s`.
- **Cause.** As in bug 1804.
- **Fix.** A node records the slews that are faster than 2,000 ppm, and reports its four largest. They widen the time between two of its events by at most an eighth of it.
- **Cost.** A state file, `clock-slews-v1`, on a node that has had such a slew.
- **Tests.** `steps_and_slews_between_two_events_of_one_node_change_no_verdict_to_a_wrong_one`, and the script.

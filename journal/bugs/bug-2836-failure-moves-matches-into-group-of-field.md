# Bug 2836: a node's failure starts the alert of a `group` on a logged field

- **Found by** a model, as the cost of the fix of 2833.
- **Symptom.** Without the node of each trace's last error, the error before it decides the group, and the rule fires for a true 0.
- **Cause.** The sampled timelines lack such fields, so they do not show which group gains the matches.
- **Status.** Open. Assuming that the selected group gains them all hid real incidents (2833). Left to try: read the field in the sample.
- **Test.** `connectors/node_failure_moves_matches_into_group_of_field.py`.

# `by (region_extracted)` gave the node's label

- **Found by** the independent test of connectors, run by a model.
- **Symptom.** Three lines with two logged regions were one group, with the inventory's value.
- **Cause.** The group was the agent's field, in which a label outranks a pair in the message.
- **Fix.** Agents compute the label with the parser that builds the entries.
- **Cost.** See [one implementation of a label](../design/loki-labels.md).
- **Test.** `connectors/loki_group_shows_node_label.py` of tests/reproductions.

# Bug 1710: a new Node with a retired member's name was not listed

- **Found by** the independent test of sources, run by a model.
- **Symptom.** It was neither searched nor `missing`.
- **Cause.** Any entry with its name counted as the Node, whatever its UID.
- **Fix.** It is expected as `NAME (new machine)`, as in bug 1589.
- **Tests.** `operations::kubernetes::new_node_with_a_retired_name_is_missing_until_it_is_deleted`, and `sources/node_with_retired_name_is_not_listed.py`.

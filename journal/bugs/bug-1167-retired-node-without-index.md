# Bug 1167: a retired node without an index hid a line dated ahead

- **Found by** the independent test of the operator's tools, run by a model.
- **Symptom.** The node was `excluded` from the window of a line that was dated 2 hours ahead, in the middle of its log.
- **Cause.** Fix 917 took the newest time from the node's status, which does not know the middle of unread content.
- **Fix.** `node retire` searches the node for its newest line of the next 26 hours, and warns if that search is not complete.
  Such a node's gap ends at its newest known line, as a silent node's ends at its retirement. Assuming all 26 hours would make every result partial for a day.
- **Test.** `operations::retirement::retired_node_without_an_index_is_a_gap_where_a_line_is_dated_ahead`.
- **Cost.** `node retire` takes up to 60 s longer for a node with much unindexed content.

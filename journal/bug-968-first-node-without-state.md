# Bug 968: the first node of a fleet, without state (open)

- **Found by** the independent test of the fixes to access, run by a model.
- **Symptom.** It serves a revoked user until a peer pings it.
- **Cause.** Its installed inventory lists one node, and a cluster of one node must start alone.
- **Fix.** None. No file on that machine tells the two cases apart. Copying the newest `inventory.signed` to the node prevents it.
- **Test.** `known_issue_968_first_node_without_state_refuses_a_revoked_user`, expected to fail.
- **Cost.** None.
- **Designs that were rejected.** The machine has exactly the files of its first start, and no other process runs, so any rule that refuses the revoked user also refuses the first user of a new cluster of one node.
  Requiring `node publish` there breaks the documented first start, and every restart of such a node without a persistent state directory. Waiting for one ping period delays each such start by 15 s, and helps only if a peer runs.
  Distrusting an old installed file refuses a machine that is built from an image. A client's inventory proves nothing, since the revoked user can send the old one.

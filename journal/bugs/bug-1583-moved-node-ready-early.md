# Bug 1583: a moved node was ready before the roster had its address

- **Found by** the independent test of operations, run by a model.
- **Symptom.** For 2 s after `ready`, `complete` results read the old machine. Sometimes the new one was flagged as a clone. New labels applied 2 s after a reload.
- **Cause.** A founder never compared its entry with the roster, and left a new charter to the registrars for 2 s. Peers took its pings for those of a clone of the old address.
- **Fix.** A node whose entry is pending proposes the charter at once, and its start and its reload wait for the answer. Peers do not look for a clone of a node that a pending charter moves. A first version still flagged most moves in a row: the old machine gets no announcement, and its pings counted as a clone's. A sender with an older charter now counts only once it has caught up.
- **Cost.** A moved node waits for a majority if `init` has found the fleet running. Otherwise it waits only if a majority answers, since a fleet whose addresses have all changed must start one node after the other. A founder's first start asks the registrars once, for up to 2 s.
- **Tests.** `member_states::moved_node_is_ready_only_once_the_roster_has_its_address`, and `operations/moved_node_is_ready_before_roster.py`.

# Bug 1116: a restart made isolated new nodes ready

- **Found by** the independent test of restores, run by a model.
- **Cause.** A node stored the newer inventory of an unconfirmed peer, and its next start took any stored inventory for confirmed.
- **Fix.** After it has met such a peer, it stores nothing until it is confirmed.
- **Test.** `restart_does_not_confirm_the_inventory_of_an_unconfirmed_peer` in crates/trust/tests/trust_store.rs.

# Bug 2207: a member of a removed pool ran with earlier settings

- **Found by** the developer of the fix of 2311, a model.
- **Symptom.** A limited user read a group's log after a restart. The member's disk had been read-only when its pool got the group. A member that was stopped during both edits had the same leak.
- **Cause.** After the removal, only each member's own disk had the pool's settings.
- **Fix.** The inventory keeps the last settings of a removed pool, in a section that 0.4.0 ignores. They are dropped at a later `init`, once the roster has neither the pool nor a member of it.
- **Rejected.** Refusing each start that has not seen the removal: it would stop every member that was rebooting then.
- **Cost.** The inventory is larger by those settings. If `init` of 0.4.0 removes the pool or signs a later inventory, it has none, and only the guards of 2311 apply.
- **Test.** The two scripts of 2207 in tests/reproductions, and `signed_inventory_keeps_the_settings_of_a_removed_pool_while_it_is_in_use`.

# Bug 2311: a restart dropped an access group of a removed pool

- **Found by** the independent test of the membership fixes, run by a model.
- **Symptom.** A limited user read the group's log.
- **Cause.** The agent had applied the group on a full disk (the fix of 1596), and started from the earlier `agent.toml`, since the roster no longer had the pool.
- **Fix.** A failed write deletes that file. A start takes the pool's settings from the roster, and needs the registrars' current one if the file is absent. A removed pool's member does not start without the file, or if it cannot store its inventory, as on a read-only disk.
- **Cost.** Those starts fail with a message, or wait for the registrars. Since the fix of 2207, those guards apply only if the inventory lacks the removed pool's settings.
- **Tests.** `operations/restart_on_full_disk_drops_group_of_removed_pool.py`.

# Bugs 2023 and 2025: a pool's settings after a full disk, and after a rejection

- **Found by** the independent test of the fixes to access, run by a model.
- **Symptom.** SIGHUP gave a node its old groups and sources back (2023). Settings that agents rejected made a pool `stalled`, and no command said why (2025). Both follow from the fix of 1581.
- **Cause.** A reload read `agent.toml`, which a full disk had left outdated. The rejection was only in the agent's log.
- **Fix.** A pool's node reloads from its pool's settings, and its status has the rejection.
- **Cost.** Such a node still answers no query, since its old settings may lack an access group.
- **Tests.** `reload_restores_old_pool_settings.py` and `rejected_pool_settings_look_like_stall.py`.

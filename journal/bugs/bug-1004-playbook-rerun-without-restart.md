# Bug 1004: a rerun of the playbook did not restart the agent

**Found by** a model that followed up the leads of the independent tests.

**Symptom.** If a run ended between the copy of the config and the restart, the next one succeeded and left the agent with its old config.

**Cause.** Only a copy in the same run caused a restart.

**Fix.** After the restart, the playbook stores the config as `agent.toml.applied`. It also restarts if that file differs.

**Test.** `rerun_restarts_an_agent_whose_config_an_interrupted_run_copied` runs Ansible with a mock `systemctl`.

**Cost.** The first run restarts each agent. CI installs `ansible-core`.

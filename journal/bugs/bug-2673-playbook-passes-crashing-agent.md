# Bug 2673: the playbook passed a host whose agent could not start

- **Found by** the independent test of the operator's tools, run by a model, in a virtual machine with systemd 252.
- **Symptom.** A rollback to a release that lacks a setting gave `failed=0`, while systemd restarted the agent 19 times.
- **Cause.** The package ignores a failed restart. The unit then stays `activating`, which Ansible's `state: started` takes for running.
- **Fix.** The playbook restarts a unit that is not `active`, which returns only once the agent is ready or has failed.
- **Test.** `operations/playbook_passes_crashing_agent.py`, with a mock `systemctl`. The fix was not run under a real systemd.

# Bug 1003: the operator's commands took a fleet of 0.2.0 for silent

**Found by** a model that followed up the leads of the independent tests.

**Symptom.** Against a running agent of 80d56be, `node publish` and `node pull` said that no agent answers.

**Cause.** The sample of inventories dropped every error, also the refusal of the exchange's version.

**Fix.** The sample keeps those nodes, and the commands name one of them and the release.

**Test.** `operator_commands_name_the_release_of_incompatible_agents`. The messages were also checked against a build of 80d56be.

**Cost.** None. The commands still go on, since `init` precedes the upgrade of the agents.

# Bug 1430: machines that start at once can take minutes to join if they and their registrars are short of CPU time

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** Two of four runs of 2,000 agents on 16 CPUs had not finished after 5 minutes. In the simulation, at 10 ms for a message, 4 of 100 machines are ready by then.
- **Cause.** The registrars' votes wait in one queue with the requests of the joining machines.
- **Status.** Open. A budget for pings did not help. A random backoff moved the threshold by less than a factor of five. A connection of their own for votes has not been tried. See [mass-joins.md](../design/mass-joins.md).
- **Test.** `known_issue_machines_join_on_much_slower_hosts` is expected to fail.

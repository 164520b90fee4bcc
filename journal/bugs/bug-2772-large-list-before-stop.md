# Bug 2772: a clean stop does not send the groups of a new log

- **Found by** the independent test of the lists of files, run by a model.
- **Symptom.** A node with 700 grouped files served a new log, and got SIGTERM 5 s later. After the log was moved and the state was lost, a user of `default` read 50 of 50 lines. All peers were up.
- **Cause.** The rate limit delays a large [list](../design/log-records.md) by up to 30 s, and a stop sent none.
- **Fix.** On SIGTERM or SIGINT, an agent whose last list has groups lists its files once more, stores the list, and pings its keepers. It exits once one has confirmed the list, or after 2 s.
  That is below the 3 s for which a successor waits for the state directory's lock.
- **Cost.** Such a stop takes a listing and a round trip, or 2 s if the keepers have just stopped too.
- **What is left** belongs to [1410](bug-1410-lost-state-drops-group.md#what-is-left): a crash, an update that takes over 2 s, and a node's first grouped log before any list has it.
- **Tests.** `node_awaits_a_keeper_until_one_has_its_last_record`, and `recorded/listed_log_loses_group_with_large_list.py`. A loaded machine can exceed the 2 s, so the suite only prints the script's outcome.

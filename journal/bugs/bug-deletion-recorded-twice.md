# A deletion was recorded twice after a crash

`deleted_log_affects_only_the_negated_steps_that_it_may_have_matched` failed once on a loaded machine: an absence was `possible` where it should be `certain`. Eight reruns passed.

An agent writes its deleted logs and then its listing. Killed between the two, it found the log missing again at its start, and added a second entry from the old listing, which knew neither the log's services nor its path.
The test now also restores the old listing before a restart, which gave the same failure each time. An agent now drops the listed logs whose deletion is stored.

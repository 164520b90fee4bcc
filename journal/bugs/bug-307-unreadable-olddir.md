# Bug 307: an unreadable olddir

- **Found by** the independent test of log files and the independent review of the code, run by a model.
- **Symptom.** An unreadable `attic` was no gap, and stayed unread after `chmod`.
- **Cause.** The walk dropped every error of a directory that was only a possible `olddir`, and its dependency on it.
- **Fix.** The walk depends on it. It is a gap if it has held rotations, also before a restart, or if its name, place and owner make it a likely `olddir`. A gap for every unreadable subdirectory was rejected: `/var/log/private` would make each host `partial` for good. So an `olddir` with a neutral name that was never readable, in `/var/log` or beside rotated logs, is still no gap.
- **Considered, not built.** An unreadable directory shows only its owner, size and times. That it changes when a log is rotated proves nothing, since one logrotate run also changes `/var/log/apache2`. That a rotation vanishes at the same moment is also what retention does. Either rule would make healthy hosts `partial` for good.
- **Test.** `an_unreadable_olddir_is_a_problem_until_it_is_fixed` in crates/logfiles/tests/files/discovery.rs.
- **Failed attempt.** A gap for each unreadable subdirectory. `known_issue_307_olddir_that_was_never_readable_is_a_problem` then passed, and the test above failed. An `olddir` and another program's private directory can have the same name, owner, mode and times, and nothing else of them can be read.
- **Second fix.** The two rejected signs decide together if the file that vanishes is the *live* one, with its content: retention never deletes that, and a rotation in place keeps its ID. The directory must have changed since the
  previous listing, less the time of a copy at 20 MiB/s. It is then stored as an `olddir`. Comparing inodes in the walk was a wrong first idea: `compress` without `delaycompress` also removes the live inode, and `copytruncate` keeps it.
  The tests are `closed_directory_that_changes_…` in crates/logfiles/tests/files/unread_logs.rs.
- **Why the rest is an assumption.** Before the running agent has seen a rotation, an `olddir` and `/var/log/private` have equal metadata. After a reboot, `boot.log` is truncated while `/var/log/sssd` changes, which is the sign above without any `olddir`.
  Flagging either would flag each Debian host, so such a log only has `before_oldest_log`.

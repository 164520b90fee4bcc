# Bug 1970: a log with a deleted grouped log's dated banner, and an instance's rotation first seen under that name, are closed to their own users

- **Found by:** not recorded. It is what the fixes of [bug 2024](bug-2024-dated-banner-moves-logs.md) and [bug 2030](bug-2030-rotated-instance-log-in-doubt.md) left.
- **Symptom.** A log that starts with a deleted grouped log's banner needs that group too, if the banner has a level or the current date. `a-1.log.1` stays closed to its users, if it was rotated before the agent first saw it.
- **Cause.** The first looks like the deleted log's content, and the second like a rotation of the grouped `a.log`. Access fails closed.
- **Status.** Open. No further attempt is recorded.
- **Test.** `access/deleted_dated_banner_moves_logs_to_group.py --levels` and `access/instance_log_first_seen_rotated_stays_in_doubt.py` are expected to fail.

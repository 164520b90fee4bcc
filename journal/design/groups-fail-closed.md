# Access groups fail closed

Bugs 1851 to 1853, 1593 and 1410 each lost the evidence that a content needed a group. The rule is now that such evidence is stored, and ends only by a change of the config or by evidence to the contrary.

## Content that is gone

| Option | Result |
| --- | --- |
| Keep the whole identity, with its head | Rejected: 1 KiB of text of each deleted log stays in the state |
| Keep one hash of the head | Rejected: it does not recognise a shorter copy |
| Hashes of the head up to each line end, of the first 64 KiB, and of the end | Chosen: about 120 bytes |

A match with timestamps or the exact modification time takes the group, as after a plain `mv`. Any other match needs both groups.
An entry lasts much longer than its file, so a deleted log with only a banner would close every later log with that banner. Shared bytes therefore do not count if a known file without the group starts with them.
That guard alone was not enough (2024, 2026): it needs such a file, and each new log with the banner got the doubt itself. So the shared bytes are also a banner if they hold no event,
and the file, which is no copy by its times, continues them with current timestamps. An event has a level, is JSON, or is dated at most a day before the removed file's last write.
A log is often listed before its first event, so the doubts of a head under 1 KiB are stored apart, and computed again when it grows.
Dated lines under 64 KiB may be a banner even with levels, so they never move a newly written file out of its own group. At most it needs both, which is a gap.
The price: a grouped log that had only such lines at its last listing, and returns with later events and new file times, loses its group, as one that was empty does.
The content does not get its old ID back. That would be a new row of the identity table, and groups do not need it.

## Doubts from a path

Storing them for good would close an instance's log that was idle for a moment, and would leave the operator no remedy. So a doubt ends if the file has not moved and a live file shows its log, or if a source comes to state its group.
A move to a path whose source already states a group does not end it: that statement was not about this file.
A rotation ends it if the live file is at the path where the doubt arose, has lines, and needs no named group (2030). Its name alone would not do: logrotate creates an empty live file for whatever `*.log` matches.

## A name in another directory

The first rule took every stream without a live file for an `olddir`. That closes `web/app-2027-01-07.log` whenever `pay/` has a log of that name.
The rule now also needs a directory named like an archive, or a sign of a rotation: a counter, compression, or a change time that differs from the modification time.
A hard link changes that time too (2029). Exempting each linked file would open backups that `cp -al` has made, so the exemption also needs a name that is only a number.

## Equal file times

A rotation `a-1.log` and another instance's log can have exactly the same three times as the new `a.log`. Inode numbers do not order them, since a rotation frees one just before. So both are in doubt until the next write.

## Check

`random_rotations_moves_and_faults_show_no_user_another_groups_line` fails on 0.4.0. It passes 3,000 seeds, and CI runs 300. A listing of 5,000 files with groups took 183 to 280 ms of CPU time after a change of a directory, and 205 to 247 ms before.

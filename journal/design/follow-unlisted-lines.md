# Lines that a follower's agent never lists, or parses with a young format

**Problem.** `--follow` ended `complete` without a line that was written to an idle log and deleted before the next listing, and without a log
that was created and deleted while its agent was down. Both were called undecidable, but only the listings were equal.

## Writes between two listings

| Option | Why not, or why |
| --- | --- |
| A gap for each live file that vanishes | Every finished pod would cause one |
| Keep each followed file open, and read its size after the deletion | An open file keeps its volume from being unmounted |
| inotify on each directory | Every write of every log is an event, which the writers pay for |
| A one-shot inotify watch on each file, renewed by each listing | Built. A busy file costs one event and two system calls per listing, and only in the hour after a poll |

A live file that vanishes after its watch has fired is a `gone` gap. So is one that could not be watched, as past the kernel's limit. Empty files are watched too.
A file that keeps its content but has a new time of writing is `ambiguous`.

After an outage, a directory's modification time shows that an entry came or went. It is an `ambiguous` gap unless a followed file has left that directory or was
renamed in it, or its last change created an entry that is still there.

## What is left

Each pair leaves the same files, times and events, so a gap for the loss would also be one for the ordinary history. No setting decides them.
`lost_lines_that_leave_an_ordinary_history_have_no_gap` builds the first two.

| Ordinary | With a loss |
| --- | --- |
| A log is rotated while the agent is down | Another log is created and deleted in its directory before that. A directory has one modification time |
| `copytruncate` truncates an empty log, or a log gains a line | A line is written first, and truncated away. inotify reports a write and a truncation as one event |
| A finished pod's log on NFS is deleted | Another host, or a memory map, writes a line first. inotify reports neither |

A new log that comes and goes between two listings of a running agent has no watch yet. Its directory changes as for any temporary file, so flagging it would flag each rotation and editor. With `overwrites`, each ordinary run truncates the file,
so two runs between two listings leave the bytes and the one event of a single run.

## A format that changes

A file's first MiB decides its format, so a young file's earlier lines can match later. Returning the whole file after each change would print the lines that `--limit` has left
out, and a gap for each change would flag every new log. So the cursor keeps the detected context until it is final. After a change, the node parses the passed bytes with both
formats. It returns the events from the first new match on, of which the client drops those that it has printed, and adds a gap only if an earlier match is none any more.
The client therefore keeps the offsets of printed events in a file's first MiB, 4 bytes each, when it drops their hashes. Test: `earlier_lines_are_tested_again_with_a_changed_format`.

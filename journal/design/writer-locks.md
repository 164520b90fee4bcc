# Reading a log without delaying its writer

Promise 5 says that a write never waits for the agent. An agent at low priority that is preempted inside a system call keeps that
call's locks, and beside eight busy loops on two cores it gets its next turn after 70 to 280 ms. The test below pins the agent to those
cores, runs two clients without a pause, and times about 250,000 writes of a writer on another core (Linux 7.3, `preempt=none`).

| Call | Lock | Slowest write | Now |
| --- | --- | --- | --- |
| `lseek(SEEK_DATA)`, to wait for an append and to skip holes | The inode lock | 262 ms on ext4 | Polling `fstat`, and sampling |
| `FS_IOC_FIEMAP`, the first replacement for holes | The inode lock | 76 ms on ext4 | Removed |
| `read` on XFS | The inode lock, shared, for the whole read | 203 ms appending, 276 ms preallocated | A mapping: 0.7 and 1.0 ms |
| `read` on ext4 | A page's lock while it is read from the disk | 6 ms | Kept |
| Any read, with `relatime` | A journal transaction | Not measured | `O_NOATIME` where it is permitted |

FIEMAP was a wrong guess: older ext4 sources take only the extent tree's lock, but the kernel stacks showed the writer asleep in
`ext4_buffered_write_iter` and the agent in `ext4_fiemap`. So no call asks the file system about holes. A leading hole is read for 64 MiB and
then sampled at growing distances. Trusting `st_blocks` instead fails with XFS's preallocation and with compression.

An append sets the modification time before the size, so a listing in between sees an overwrite. It used to wait on the inode lock. Now it polls
until the size or the time changes, or until the change is 250 ms old. A wrong verdict costs a new index of the file, never an answer.

NFS and Ceph lock like XFS, going by their sources; that was not measured. `O_DIRECT` and `splice` take the same lock. Touching a mapping
raises `SIGBUS` after a truncation, so the kernel copies from it with `process_vm_readv`, which returns `EFAULT`. A mapping per read costs
more than `pread`, so only files that changed within an hour get one. On NFS, `mmap` asks the server for expired attributes while it holds the
address space's lock, which would freeze the whole agent on a hung mount. A `statx` just before it refreshes them outside that lock. With `noac`
they expire at once, so there a server that hangs between the two calls stalls the node.

## The page cache

Before Linux 6.14, 0.2.0 probed with `RWF_NOWAIT` whether a range was cached. The probe starts readahead itself, and on 5.9 and 5.10 it can
return 0 before the end of a file, which marked intact archives as damaged. Now a thread compares its `ru_inblock` before and after a read,
and evicts the range if the disk was read.

| Share of a cold 250 MiB log left cached | `RWF_DONTCACHE`: backfill, scan | Without: backfill, scan |
| --- | --- | --- |
| The input counter, readahead off from the first large read and only without the flag | 0%, 35% | 16%, 3% |
| Readahead off from `open` | 0%, 0% | 0%, 0% |

With `read_ahead_kb` at 8192, each thread of a scan read far into the piece that another had already finished, and a short read of a file's
head left a marker that restarts readahead in spite of `POSIX_FADV_RANDOM`.

A cold raw-regex scan of 954 MB takes 1.2-1.8 s on one thread and 0.8-0.9 s on eight, with readahead and without (unoptimized builds on a busy
machine). In a virtual machine with Linux 6.1 and 2 GB, a backfill and a scan of 1.25 GB left all of a service's 1.4 GB cached, and 17 MB of the logs.

## Long lines

Eight clients on eight files of 15 MB lines took one node to 600-800 MiB in scans and 380-560 MiB in a backfill. Three changes bring that
to 170-190 MiB: two permits for buffers of over 2 MiB, no directory words for events of over 256 KiB, and group values cut when they are
copied. Purging the allocator during a backfill too accounts for the last 60-90 MiB. A budget in bytes was rejected, because a buffer grows
in steps and two half-grown buffers can wait for each other.

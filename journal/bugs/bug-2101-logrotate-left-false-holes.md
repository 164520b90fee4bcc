# Bugs 2101, 2102, 2106 and 2107: logrotate's modes and the record of deleted logs

- **Found by** the second independent test of the core, run by a model.
- **2101.** `compress` gave a small undated log a new generation, dated all its lines at its last write, and recorded the old one as deleted. The archive has an earlier modification time than its plain rotation, and only a file of 64 KiB was
  allowed that. An archive with the plain file's name and all its bytes now continues it whatever its time.
- **2102.** A hole ended at the next file's first timestamp, exclusive, although lost lines in whole seconds have that very time. It now includes it.
- **2106.** Holes had no limit in a reply, and 40,000 exceeded a message. A node names its newest 32, and joins the others into one without a path. That can mark times between old holes.
- **2107.** Each pass of `shred` over a plain rotation was a new log, and then a hole. Random bytes or a repeated pattern beside an archive of the same name are now no log. My first test, for binary content, held for neither. An independent test then showed the same for the oldest rotation without `compress` (2346). I dropped the need for an archive, which silently skipped a rotation that starts with 4 KB of one letter, so I undid that.
- **Tests.** The four scripts.

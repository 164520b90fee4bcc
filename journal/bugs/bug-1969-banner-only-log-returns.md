# Bug 1969: a grouped log that had only a banner returns elsewhere (open)

- **Found by** an independent test of access groups, run by a model.
- **Symptom.** A user of `default` reads the 5 events that the log got after its last listing.
- **Cause.** The agent has seen only the banner, and the returned file has a new inode and new times.
- **Why no fix was built.** The argument was that two histories have the same listings. In A, `pay/job.log` gets events, leaves all sources before the next listing, and is copied to `web/job.log`. In B, it is deleted, and the same program starts for `web`, with the same banner.
  Closing the file in A closes each later log of that program in B, which is what a replaced pod looks like.
- **The independent check,** run by a model, **broke this argument.** The listings differ. In A, the returned file's events are older than its birth time, by 100 s in the bug's script, which leaked in 5 of 5 runs. In B, the program writes them after it creates the file.
- **Left to try.** `is_copy` in `classify_file` compares only the birth time with the modification time. It could also hold if the first event after the banner precedes the birth time by more than a buffer's delay.
  That would leave copies within seconds, unknown zones, and file systems without birth times.

# Bug 1969: a grouped log that had only a banner returns elsewhere (open)

- **Found by** an independent test of access groups, run by a model.
- **Symptom.** A user of `default` reads the 5 events that the log got after its last listing.
- **Cause.** The agent has seen only the banner, and the returned file has a new inode and new times.
- **Why no fix was built.** Two histories have the same listings. In A, `pay/job.log` gets events, leaves all sources before the next listing, and is copied to `web/job.log`. In B, it is deleted, and the same program starts for `web`, with the same banner.
  Closing the file in A closes each later log of that program in B, which is what a replaced pod looks like. No independent check has tried to break this.

# Bug 518: a mount that hangs in the first listing that enters it stalls the node

- **Found by** the review of the project's own records, run by a model.
- **Symptom.** After listings of local files only, a query entered a remote mount that answered its probe and then hung. The query never got its listing.
- **Cause.** To save a thread, a listing ran on its caller's if the last one had been local, even if this one then entered a remote mount.
- **Fix.** Such a listing enters no remote mount. If it meets one, it is discarded, and repeated on a thread that the caller can leave behind.
- **Test.** `mount_that_hangs_in_the_first_listing_that_enters_it_is_a_problem` in crates/logfiles/tests/files/mounts.rs.
- **Not fixed.** On NFS with `noac`, `mmap` can still block under the address space's lock ([writer locks](../design/writer-locks.md)). Reading with `pread` there would
  make the log's writer wait instead, and a process for each mapping is a large change. It was not reproduced, since that needs an NFS server.

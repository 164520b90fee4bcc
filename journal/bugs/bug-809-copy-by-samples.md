# Bug 809: decisions by samples

- **Found by** the independent test of documented limits, run by a model.
- **Symptom.** A file that differed in one middle line was dropped as a copy. A line between two NUL holes past 64 MiB was skipped.
- **Cause.** Only samples were compared, and a leading hole was only sampled.
- **Fix.** The whole shared range of a copy is hashed once, and the hash is kept. It is a chain, so a copy that is still written costs each listing only its new part. A hole is read for 256 MiB. Its rest is skipped only if the data starts where the size and the allocated blocks say that it must, and is otherwise read. `SEEK_DATA` would be exact, but makes the writer wait (see writer-locks.md).
- **Cost.** One listing reads both files of a copy. With preallocation or a compressing file system, one listing reads the whole hole.
- **Left.** Lines inside a hole of over 256 MiB are skipped if they take under 0.1% of the data after it, which is the allowance for metadata. Without that allowance, each file with an extent block would have its whole hole read. That ran at 2.2 GiB/s on ext4, so a hole of 100 GiB, as `copytruncate` without `O_APPEND` leaves, would stop all queries for 45 s at each rotation.
- **Failed attempt.** Removing the allowance. The line was found, but listing 660 MiB of lines after a hole of 20 GiB took 39 s in place of 0.6 s, on a busy machine. Every query waits for a listing.
- **Test.** `large_new_file_that_differs_between_the_samples_is_no_copy` in crates/logfiles/tests/files/lookalikes.rs, and `file_that_differs_between_the_samples_is_no_copy` and `lines_between_long_holes_are_listed` in crates/logfiles/tests/files/identity.rs.
- **Second fix.** A listing still skips the hole. If the file has more allocated blocks than its data needs, one background thread reads the hole, and the file is an `unreadable` gap until then. If it finds a line, the next listing starts the file there.
  The result is kept in memory, so a restart repeats the read. The test is `short_line_inside_a_long_hole_is_a_problem_until_it_is_listed`.

# Bug 1182: an export of five unindexed logs scanned megabytes for each line

- **Found by** the independent test of hosts, run by a model. Six logs of 4 MB gave 24,676 of 240,000 lines in 150 s.
- **Cause.** A node measured a page's lines in the order of time, and keeps the events of only four parts of files. With five interleaved logs, each line evicted the part that was needed next.
- **Fix.** It measures them in the order of their positions, in batches of as many as can fit. The export takes 24 s in a development build on a busy machine, and one of four logs 13 s.
- **Rejected.** Keeping more parts, which only raises the number of logs that it takes.
- **Test.** `page_of_many_interleaved_files_scans_each_a_few_times` in crates/storage/tests/store/long_lines.rs. Without the fix it reads the logs 62 times.

# A broad `traces --by FIELD` reads its margin many times (open)

- **Found by** the independent test of the limits, run by a model.
- **Symptom.** `--by session_id` over 10 minutes of full-size logs read 14 GB in 26 s, where one scan of that field reads 1.8 GB. With `--margin 1m` it took 1.2 s.
- **Cause.** If the field has no column, each of the four passes reads the values from the log again, and links double that. Each growing range has the whole margin too, whose share was not measured.
- **Considered, not built.** Keeping the values between passes takes the memory that the passes exist to save. Skipping the shorter ranges would leave no result at a timeout. A fix would read the values only for the traces that match.
- **Test.** `limits/grouped_pattern_reads_log_many_times.py` in tests/reproductions, which is `full-size`.

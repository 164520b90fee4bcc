# 2271: A first slice outlasted a short timeout

- **Found by** a search for tests that fail at random, run by a model.
- **Symptom.** A pattern of two regexes took 1.9 s on 54 MB. With a third of that as its timeout, its healthy node was sometimes `missing`, with no range at all.
- **Cause.** The first slice was 16 MB whatever the timeout, which assumes 125 MB/s. This query read a fifth of that. The absence plays no part.
- **Fix.** If the index saves no read, the first slice shrinks in proportion to a timeout under 8 s. Later slices follow the measured speed, as before.
- **Cost.** Such a scan has one or two more slices. A pattern's slices include each other, so it reads about a seventh more.
- **Test.** `first_slice_of_a_slow_regex_takes_a_small_part_of_any_timeout` in crates/cluster/src/leaf/slicer.rs, and `limits/absence_pattern_has_no_range_at_timeout.py`.

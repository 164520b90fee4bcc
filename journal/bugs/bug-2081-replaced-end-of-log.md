# Bugs 2081, 2082 and 2088: what remains of a lost log

- **Found by** the independent test of deletions, run by a model.
- **Symptom.** A log whose last lines a banner (2081) or NUL bytes (2082) had replaced had no gap. One that was copied back in place stayed a hole (2088).
- **Cause.** A file that was not shorter counted as an edit unless a later timestamp preceded the old length. And a lost log was compared again only when its own generation grew, which a copy is not.
- **Fix.** Such a file has lost its end if its old last byte is NUL, or if the events around the old length skip the last known time. A lost log follows the generation that has its start, and is restored once that has its last 1 KiB.
- **Cost.** One more read of 256 KiB for an edited log. A banner in place of lines that were never read still looks like an edit.
- **Tests.** `end_that_bytes_without_timestamps_replace_is_a_hole_and_a_longer_edit_is_none`, `log_that_is_written_again_in_place_is_a_hole_only_until_it_has_its_end`, and the scripts.

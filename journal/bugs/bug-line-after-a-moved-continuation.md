# A line is lost after a continuation that has moved to the previous file

- **Found by** the journal's test of interleaved stack traces across rotations, which returned 2,003 of 2,008 entries as `complete`. Four lines of a container show the same fault.
- **Cause.** The first lines of a file move to the previous file's last event, and the file then hides the events that *start* in those bytes. But its own parse, which the index shares,
  can give such an event more lines than the joined parse does: the time limit of 1 s counts from a later head, or another stream's frame goes on. Those lines were in no event.
- **Fix.** The moved bytes end at a frame boundary of the file's own parse (`Format::find_frames_end`), so each byte is in exactly one of the two parses. An event that then starts in the moved bytes
  lists its location in `parts`. Before, such an event, as a container's stderr can be, named only an offset past the end of the older file.
- **Rejected.** Not joining if the boundaries differ is simpler, but takes the exception from its error. A journal does refuse a join that would move another event: the event could be followed first, and come again under a second ID.
- **Test.** `line_after_a_continuation_is_found_although_only_that_could_start_its_event` in crates/storage/tests/rotation/framing.rs failed without the fix.

# Bug 1055: `--follow` lost the frames after another thread's line

- **Found by** the independent test of the clients, run by a model.
- **Cause.** An event counted as finished once any whole line followed it. Since the fix of 624 it can still grow then.
- **Fix.** The node asks the parser whether the bytes so far end the frame.
- **Test.** `follow::event_that_grows_behind_another_line_is_printed_whole_and_once`.
- **Cost.** A search parses the last matches of a file once more, if they are within 64 KiB of its end.

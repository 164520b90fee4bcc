# Bug 1224: a long start-up hid all timestamps of a file

- **Found by** the independent test of the last repairs, run by a model.
- **Symptom.** After 100 undated lines, the 480 records with timestamps of their own were all dated by the file. It was never released.
- **Cause.** The fix of 1218 counted the banner among the lines of which a tenth must be dated.
- **Fix.** That share applies only to one or two dated lines.
- **Test.** A case of `headers::undated_lines_of_another_logger_hide_no_timestamps`.
- **Cost.** Three logged bodies that are each a whole message with a timestamp, within the first 8 KiB, date an undated log again, as in f0cb4ee. They look exactly like the records of 1183.

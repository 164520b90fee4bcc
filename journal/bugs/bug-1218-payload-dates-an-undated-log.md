# Bug 1218: one logged JSON body dated an undated log

- **Found by** the independent test of the repairs, run by a model.
- **Symptom.** One response body with an old `timestamp` among 161 undated lines took 60 of them out of their window. That reopened a part of 604.
- **Cause.** The fix of 1183 needed only one such object, and took any number of leading lines for a banner.
- **Fix.** At least a tenth of the first lines must have a timestamp. Bug 1224 limited that rule to files with one or two.
- **Test.** The last two cases of `headers::undated_lines_of_another_logger_hide_no_timestamps`.
- **Cost.** Records without a message that make up less than that are dated like the undated lines around them.

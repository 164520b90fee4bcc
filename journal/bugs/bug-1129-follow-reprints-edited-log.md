# Bug 1129: `--follow` printed an edited log again

- **Found by** the independent test of followers, run by a model.
- **Symptom.** After `sed -i`, all 3,002 lines were printed as late. So were the left-out lines of a file that was absent for 12 s.
- **Cause.** The third fix of 214 took every line of an unknown generation for late. A line inside a counted length was left to counts that the absence had dropped.
- **Fix.** A generation that appears at the path of another is left to the counts. A line inside a counted length is left out.
- **Test.** `follow::edited_or_briefly_absent_log_is_not_printed_again`.
- **Cost.** Bug 214 is open again for such a file.

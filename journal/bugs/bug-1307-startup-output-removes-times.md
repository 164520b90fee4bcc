# Bug 1307: startup output hid the times of winston's lines

**Found by** the independent test of the kinds of fixed bugs, run by a model.

**Symptom.** After 8 KiB of undated output with one warning, `error: failed {"timestamp":…}` had no time. The fix of bug 606 caused it, and no release had it.

**Cause.** That one line showed that the logger writes no object.

**Fix.** One or two such lines among many decide nothing for a line that starts with a lower-case level and has no time in its header.

**Test.** `startup_output_a_list_and_a_transport_hide_no_time_or_level`.

**Cost.** In such a file, a payload's time can date such a line, as in f0cb4ee. The segment version is raised.

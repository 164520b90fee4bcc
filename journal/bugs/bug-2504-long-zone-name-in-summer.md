# Bug 2504: a long zone name overrode the right `timezone`

- **Found by** the independent test of the fixes of times and lost logs, run by a model.
- **Symptom.** `Central European Time` and Windows' `Pacific Standard Time` were an hour late in July, as `complete`.
- **Cause.** The fix of 1774 gave each name a fixed offset, but some writers use one name all year.
- **Fix.** A name without `Daylight` or `Summer` follows the daylight saving of the source's zone, if it has that zone's standard offset. It is checked against the time of writing like a missing zone. `Arabian Standard Time` has two meanings, and left the table.
- **Cost.** In the repeated hour, such a name is the second pass. That is right for Java, and an hour late for the first pass of a Windows ID.
- **Tests.** `long_name_of_a_standard_time_follows_the_daylight_saving_of_the_source`, and the script.

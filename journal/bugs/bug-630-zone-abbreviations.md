# Bug 630: some zone abbreviations were ignored

**Found by** the independent test of the leads, run by a model.

**Symptom.** Times in AST and WITA were read in the zone of the host.

**Cause.** The table lacked them.

**Fix.** It has 28 more: the rest of the tz database's current ones, and usual ones of Java. The source's zone decides an ambiguous one.

**Test.** `zone_abbreviations_of_all_regions_are_read`, in crates/formats/tests/formats/headers.rs.

**Cost and attempts.** A word that is in no table still starts the message.

**Follow-up,** after the independent test of the fixes, run by a model. Eleven of the abbreviations, such as GST and BOT, are more often names of components, and were removed again.

**Second follow-up.** 27 such abbreviations are zones where no name can stand: before the year, at the end of a time field, and in the header of Postgres. `10:00:00 GST ERROR` stays ambiguous, since a logger writes its zone and its name alike on every line. A result then has a notice, unless the source's zone has that offset or the file's modification time confirms the reading.

**Tests.** `an_abbreviation_that_is_also_a_name_is_a_zone_where_no_name_can_be`, and end to end `a_word_that_may_be_the_zone_of_every_line_has_a_notice`.

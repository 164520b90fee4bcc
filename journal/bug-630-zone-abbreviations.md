# Bug 630: some zone abbreviations were ignored

**Found by** the independent test of the leads, run by a model.

**Symptom.** Times in AST and WITA were read in the zone of the host.

**Cause.** The table lacked them.

**Fix.** It has 28 more: the rest of the tz database's current ones, and usual ones of Java. The source's zone decides an ambiguous one.

**Test.** `zone_abbreviations_of_all_regions_are_read`, in crates/formats/tests/formats/headers.rs.

**Cost and attempts.** A word that is in no table still starts the message.

**Follow-up,** after the independent test of the fixes, run by a model. Eleven of the abbreviations, such as GST and BOT, are more often names of components, and were removed again.

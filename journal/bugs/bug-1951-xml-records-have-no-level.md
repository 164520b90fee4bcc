# Bug 1951: the XML records of java.util.logging had no level

- **Found by** the independent test of real software, run by a model.
- **Symptom.** `level:error` found 0 of 10, as `complete`.
- **Cause.** No rule read the element `<level>`.
- **Fix.** An event that starts with `<date>` takes the level of that element.
- **Cost.** None. The event still starts at `<date>` and not at `<record>`, and the file's prologue is still events. An `unreadable` gap was rejected, since words are found in such a file.
- **Tests.** `an_xml_record_has_the_level_of_its_element`, and the script.

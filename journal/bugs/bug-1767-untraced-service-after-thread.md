# Bug 1767: Spring Boot 3's `[app,,]` column lost the service

- **Found by** the independent test of inputs, run by a model.
- **Symptom.** `service:invoices level:error` missed each error outside a request.
- **Cause.** A column with empty IDs named the service only right after the level.
- **Fix.** It also does so after `--- [thread]`. After another column it may be a user's name, and stays text.
- **Test.** "The service in a column whose IDs are empty" in crates/formats/tests/formats/cases/headers.txt.

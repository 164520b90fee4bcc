# Bug 1029: the page's Export, More and charts closed an open window

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** With a log dated 2 h ahead, an absence pattern had 150 traces on the page and 300 in its `complete` export.
- **Cause.** These queries got an `until`, to keep the result stable. That also ends timelines and absences one margin later.
- **Fix.** More and Export leave a pattern's end open. So do the charts and the permalink, if a log ends over a minute after the snapshot.
- **Cost.** On live logs, More and Export include newer traces. The charts of a pattern need one status request.
- **Test.** "Export and the bars keep the events that are dated ahead" in crates/server/tests/windows.test.js.

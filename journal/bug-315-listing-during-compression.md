# Bug 315: listing during compression

- **Found by** the independent test of log files, run by a model.
- **Symptom.** 42 of 11,150 listings had neither `app-N.log` nor its archive.
- **Cause.** The archive joined `app.log` after that stream had been accepted.
- **Still open.** Observing a changed stream again after a failure of one with a derived name was tried and reverted: 6 of 2,213 results still lacked a line, and 757 were partial.
- **Test.** None in the repository: only the load script that found the race checks it.

# Bug 2846: a silent registrar and clock skew made joins and departures fail

- **Found by** the independent test of the roster, run by a model.
- **Symptom.** With one of three registrars paused and the others 3 s apart, `node leave` took up to 15 s or failed.
- **Cause.** The fix of 2661 waited 2 s for a majority of agreeing clocks between the phases of a ballot. Senders hedge after 1.5 s, so proposers preempted each other.
- **Fix.** Once a majority has answered, the other clocks get 300 ms.
- **Cost.** In that state each ballot takes 300 ms more. A registrar that answers later counts as agreeing with the asker, so it does not help to outvote a wrong clock.
- **Test.** `operations/skewed_registrar_delays_changes.py`.

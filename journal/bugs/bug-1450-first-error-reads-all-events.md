# Bug 1450: `--by first_error` reads all events of the traces whose errors differ, and is slower than in 0.3.0: 0.3 s for 15,000 on 16 cores

- **Found by:** not recorded.
- **Symptom.** Each of 200 traces has 200 events, and then errors of two services, 2 s apart. The query reads all those events.
- **Cause.** A trace whose errors differ is read whole, even if their times decide it.
- **Status.** Open. No attempt at a fix is recorded.
- **Test.** `traces/first_error_reads_all_events.py` is expected to fail.

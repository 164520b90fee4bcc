# A full notify socket blocked a network thread

**Found by** the independent test of leads, run by a model.

**Cause.** The watchdog's ping was a blocking send on a network thread.

**Fix.** It runs on a blocking thread.

**Test.** `operations::notify_socket::agent_answers_while_its_notify_socket_is_full`.

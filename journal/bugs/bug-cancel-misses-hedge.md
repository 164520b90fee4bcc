# `cancel` missed the hedge of an export

**Found by** a test that failed now and then under load: a cancelled export ended `complete`. That run's cause is inferred from the code.

**Cause.** While a coordinator is silent, the client resumes on another, under a new ID. `cancel` ended only one of the two.

**Fix.** It also ends the queries that resume the named one, the one that it resumes, and that one's other resumptions.

**Test.** `limits::cancel_also_ends_the_hedge_of_an_export` in the simulation.

# The storm's check of a home's own guards counted retries to a dead relay

**Found by.** An independent checker of the promises.

**How it showed.** Seed 40036 failed `own_guard_meets_no_seeder`. It counted 201 packets from a public seeder to one of the household's guards,
against a limit of 200. The transfer had met at another relay.

**Cause.** The check was wrong. It takes one-way packets for data, and 191 of these were retries, sent while the relay had no process.

**Fix.** Samples in which the relay had no process at all are left out. The limit is the same. The checker proposed this, and a developer reviewed it.

**Test.** On the same record, the check now holds in 37 observations, and still catches its forgery.

**Cost.** None.

**Failed attempts.** None.

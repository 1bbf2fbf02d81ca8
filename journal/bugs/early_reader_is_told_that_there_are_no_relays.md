# An early upgrader is told that there are no relays

**Found by.** The independent review of a58953ad.

**How it showed.** `doctor` asked for volunteers, where the relays needed upgrading.

**Cause.** Relays without a common protocol are dropped from the list without a trace.

**Fix.** Open.

**Test.** The project has none yet. The review's scene of this name shows it.

**Cost.** None.

**Failed attempts.** None.

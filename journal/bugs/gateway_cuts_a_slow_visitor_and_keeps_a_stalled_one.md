# A gateway cuts off a slow visitor, and keeps a stalled one

**Found by.** The independent review of a58953ad.

**How it showed.** A visitor at 6 kB/s lost its file after two minutes.

**Cause.** One write is timed, which ends only when megabytes have drained. Its timeout then closes the connection without
aborting it.

**Fix.** Open.

**Test.** The project has none yet. The review's scene of this name shows it.

**Cost.** None.

**Failed attempts.** None.

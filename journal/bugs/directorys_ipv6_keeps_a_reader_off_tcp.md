# A directory's IPv6 keeps a reader from turning to TCP

**Found by.** The independent review of a58953ad.

**How it showed.** With UDP blocked over IPv4 only, `get` waited for ever.

**Cause.** A directory's answer counts as proof that UDP works, although no guard has IPv6.

**Fix.** Open.

**Test.** The project has none yet. The review's scene of this name shows it.

**Cost.** None.

**Failed attempts.** None.

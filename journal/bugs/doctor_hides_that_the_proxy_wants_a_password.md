# `doctor` and `get` hide that a proxy wants a password

**Found by.** The independent review of a58953ad.

**How it showed.** They reported a refused port, or advised another network.

**Cause.** Only a call's first failure is kept.

**Fix.** Open.

**Test.** The project has none yet. The review's scene of this name shows it.

**Cost.** None.

**Failed attempts.** None.

# A relay whose address changes stops serving TCP

**Found by.** The independent review of a58953ad.

**How it showed.** Readers without UDP could not reach it again.

**Cause.** Only the UDP socket is bound anew.

**Fix.** Open.

**Test.** The project has none yet. The review's scene of this name shows it.

**Cost.** None.

**Failed attempts.** None.

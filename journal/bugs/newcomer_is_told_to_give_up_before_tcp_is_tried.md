# A newcomer is told to give up before TCP is tried

**Found by.** The independent review of a58953ad.

**How it showed.** The advice to try another network came seconds before the download began.

**Cause.** The advice is given on a timer, without asking the fallback.

**Fix.** Open.

**Test.** The project has none yet. The review's scene of this name shows it.

**Cost.** None.

**Failed attempts.** None.

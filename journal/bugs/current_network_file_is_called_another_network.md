# The network's own file is refused after two changes of directories

**Found by.** The independent review of a58953ad.

**How it showed.** Every command said that the home was on another network.

**Cause.** The file is compared only with the one that the home first saved.

**Fix.** Open.

**Test.** The project has none yet. The review's scene of this name shows it.

**Cost.** None.

**Failed attempts.** None.

# A PDF from LibreOffice is fetched whole

**Found by.** The independent review of a58953ad.

**How it showed.** The first page of a file of 41 MB cost all of it.

**Cause.** Its pages share one list of resources, all of which PDF.js loads.

**Fix.** Open.

**Test.** The project has none yet. The review's scene of this name shows it.

**Cost.** None.

**Failed attempts.** None.

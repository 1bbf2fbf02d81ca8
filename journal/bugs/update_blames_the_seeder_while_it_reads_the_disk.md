# An update blames the seeder while it reads the disk

**Found by.** The independent review of a58953ad.

**How it showed.** It said that no seeder was sending, while it hashed the earlier copy.

**Cause.** That hashing does not count as local work.

**Fix.** Open.

**Test.** The project has none yet. The review's scene of this name shows it.

**Cost.** None.

**Failed attempts.** None.

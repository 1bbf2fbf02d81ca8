# An update blames the seeder while it reads the disk

**Found by.** The independent review of a58953ad.

**How it showed.** It said that no seeder was sending, while it hashed the earlier copy.

**Cause.** That hashing does not count as local work.

The queue believed that reason, so among more than 32 downloads a large update lost its turn each minute, and began its hashing again. A mirror's
time slices, and a repair's patience, made the same mistake.

**Fix.** While a download opens its store or searches an earlier edition, it says so, at the stage `checking`. That time counts against no turn.

**Test.** `tests/client/test_local_work.py`.

**Cost.** None.

**Failed attempts.** None.

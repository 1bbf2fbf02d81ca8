# A download that receives only a trickle says nothing

**How it showed.** In the storm over whole machines (seed 40006 at be7f61bf), `get` printed nothing for 104 s while it had
only slow seeders and had verified no byte. Seed 39004 at 10e3a503 showed the same for 45 s.

**Cause.** `Download._check_progress` counts any received chunk as movement, even one that never completes a piece. A few
kilobytes a second, spread over many pieces, therefore cause neither `progress` nor `waiting`.

**Fix.** Open. The download should also report `waiting` when it has verified nothing for some tens of seconds.

**Test.** `test_a_download_that_verifies_nothing_says_why_although_chunks_trickle_in`, an expected failure.

**Failed attempts.** None yet.

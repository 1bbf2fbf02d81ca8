# A download that receives only a trickle says nothing

**Found by.** The independent check of the promises.

**How it showed.** In the storm over whole machines (seed 40006 at be7f61bf), `get` printed nothing for 104 s while it had
only slow seeders and had verified no byte. Seed 39004 at 10e3a503 showed the same for 45 s.

**Cause.** `Download._check_progress` counted any received chunk as movement, even one that never completes a piece. A few
kilobytes a second, spread over many pieces, therefore caused neither `progress` nor `waiting`.

**Fix.** A download also reports `waiting` once data has been arriving for 30 s without completing the manifest or a
piece, unless the user's own limit holds it back.

**Test.** `test_a_download_that_verifies_nothing_says_why_although_chunks_trickle_in`.

**Cost.** A script may see `waiting` from a download that is very slow but sound.

**Failed attempts.** At first, the queue of downloads took this `waiting` for a stall. Of 32 sound downloads on a 1 Mbit/s
line, 23 then counted as stalled for over a minute. With more downloads queued, that would have stopped them and discarded their
unfinished pieces. The test is `test_a_download_that_trickles_keeps_its_place_in_the_queue_until_nothing_arrives`.

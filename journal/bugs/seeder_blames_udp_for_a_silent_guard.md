# A seeder blamed its network for one silent guard

**Found by.** The independent check of the promises.

**How it showed.** In the storm of seed 41003, a seeder whose line was fine said that UDP was probably blocked, 14 s after an
outage of all the relays had ended.

**Cause.** The record shows that it was sending to only one guard by then, and that this guard had been paused for eight seconds. A seeder
gave the advice after three seconds of silence, whereas everybody else waits for ten. The message also left out that cause.

**Fix.** A seeder follows the same rule as a reader. The message now says "unless the few that this machine contacts are all
down", because a user asks the directories only after its guards have been silent for longer, and cannot tell until then.

**Test.** `test_a_seeder_tells_a_block_of_udp_from_a_short_silence_of_its_guards` in `tests/directory/test_blocked.py`.

**Cost.** A seeder whose line is cut is told so after 18 s instead of 13 s, on six seeds in the simulator.

**Failed attempts.** Ten seconds were too few for the test's silence of 15 s. The verdict came after 13 s, and the test passed only if the seeder's
check, every five seconds, had just missed it. It failed on 4 seeds of 20. Everybody now waits 13 s, and it fails on none, but a reader with a list is told 3 s later.

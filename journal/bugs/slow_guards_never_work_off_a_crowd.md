# Guards that are short of processor time never work off a crowd

**Found by.** A tester of the system's limits, after [three benchmark runs had collapsed](../turns-at-the-guards.md#two-later-pairs-and-a-collapse).

**How it showed.** 160 readers of 200 kB arrived in 20 s at three guards with 4% of a core each. 17 were saved after 277 s, and none in the
last 50. Eight at a time, all are saved in about two minutes. In the simulator, 2 are saved after 120 s, and 155 are told that UDP may be blocked.

**Cause.** A receive livelock. A turn reads up to 192 datagrams before it sends, which takes such a guard tenths of a second, and the shaper makes up only a few
hundredths. Answers to handshakes take what little leaves. Readers give up their links after 3 s and dial again, which keeps the batches full.
The guards' answers to the directories wait too, so they are delisted, and every open circuit through them is closed.

**Fix.** Open. [Jams](../jams.md) compares the designs, and names the patch that ends the collapse.

**Test.** `test_a_crowd_at_guards_that_are_short_of_processor_time_is_worked_off` in `tests/promises/test_jams.py`, a strict expected failure. It wants all
saved in 165 s. The test after it is its control.

**Cost.** None so far.

**Failed attempts.** They are in the same entry.

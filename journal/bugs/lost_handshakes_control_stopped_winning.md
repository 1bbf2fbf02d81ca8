# The control of an attack won only on one seed

**Found by.** The project's slow tests.

**How it showed.** Without its fix, `lost_handshakes` had ranked a guard second of about 690 on seed 1. It now ranks it fifth, and
its best on 36 seeds is fourth, where the test asked for third.

**Cause.** The attack is weak, and any change of the random numbers moves its ranks. The commit was not traced.

**Fix.** This attack wins if a guard is in the first hundredth. That is easier for the control, and stricter for the fix, under
which that seed's best rank is over 400.

**Test.** `test_an_adapted_attack_finds_a_guard_only_without_its_fix[lost_handshakes-600]`.

**Cost.** A useless attack would pass as the control one time in three, and not one in six.

**Failed attempts.** Half as much time again gave the fourth rank, and floods of 80% and 120% the fifth and seventh.

**The real cause, found later.** The control then lost on all twelve seeds, and we looked at its samples: none had lost its padding, at that commit or at 12384000. Since f9569244 one source cannot use up a relay's
cookies, so the flood did nothing, and every win had been chance. The flood now forges its sources, with and without the fix, and the attack drops the samples that are still padded. Without the fix, the best
guard of about 690 ranks 1, 1, 15 and 73 on seeds 1 to 4. With it, the best are 393 and 161 on seeds 1 and 2.

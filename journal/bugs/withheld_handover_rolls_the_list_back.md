# A handover that was published hours late took everybody back to its list

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** In the simulator, c was being replaced by d. A hostile b collected a's signature of the handover, withheld
its own, and helped to sign ordinary lists. Three hours later it completed the handover, and the network went back to a list
that was 170 minutes old. If the operators had meanwhile given up and replaced b instead, a newcomer to whom b gave the first
handover followed it to a set that would never sign, and had no list six hours later.

**Cause.** A handover supersedes everything else that its signers sign. [An attempted
fix](one_failure_after_a_handover_stops_all_lists.md) kept the retiring authority from signing, so a's signature was left one
short of a majority, in b's hands.

**Fix.** Whether to sign a handover depends only on the votes, so all honest authorities that take part sign it or none does.
They are a majority, and complete it at once.

**Open.** With two faults the signature is still left over: c takes no part in the attempt, and b is hostile, or is cut off just
after it has received a's signature. One of two signers must sign last, and that one can wait. Everybody then gets an old list
for a period. If the set was changed in another way meanwhile, those who get the late handover first get no more lists.

**Test.** `test_a_handover_that_is_published_hours_late_takes_nobody_back`, whose second case is an expected failure.

**Cost.** A hostile b can again stop lists during a replacement, until d is started once with the earlier network file.

**Failed attempts.** An authority that had signed a handover was made to sign no ordinary list on the same base. That passed the
open case. But when b then died and c returned, a and c had signed no list two hours later, though they were an honest majority.
To be complete the rule would have to outlast restarts, and the operators would then have no way out. It was removed.

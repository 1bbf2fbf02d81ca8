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

With two faults the signature is still left over: c takes no part in the attempt, and b is hostile. One of two signers must sign
last, and that one can wait. So a handover no longer supersedes anything by itself. It is ordered among its signers' other lists, and
only a list of the new set ends the old set's power. A node that holds a withheld handover accepts the old set's later lists, and caches
offer them. A node whose network file names only the new set never trusts the old one. But an authority that has such a file does not vote on a
handover once it has seen a later list of the old set. Without that, b and d signed a list on the withheld handover, and a relay's counter fell from 7 to 3.

**Test.** `test_a_handover_that_is_published_hours_late_takes_nobody_back`, and the three tests after it.

**Cost.** The old set keeps its power for one more period. No format changed. A node of 0.2.0 that is given a withheld handover still
follows it, and then stays on that list until the same set really takes over.

A list of the new set still supersedes everything of the old. A hostile b could withhold such a list too, but only if it then got an honest
c, which had never heard of the handover, to sign a later list of the old set.

**Failed attempts.** An authority that had signed a handover was made to sign no ordinary list on the same base. That passed the
open case. But when b then died and c returned, a and c had signed no list two hours later, though they were an honest majority.
To be complete the rule would have to outlast restarts, and the operators would then have no way out. It was removed.

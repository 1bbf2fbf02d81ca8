# Handing over a name hid a takedown from seeders

**Found by.** A tester of mirrors and takedowns.

**How it showed.** A collection was taken down, and a cleaned copy took its name with `--cite-as`. A reader who seeded the old
link took that for a correction, and went on.

**Cause.** The heir got the former collection's id, but its count of takedowns began at zero. Also, a collection that left forgot
the takedowns since its last publication, so it could return with a count that a follower had seen.

**Fix.** An entry's count exceeds that of every departed collection whose id or name it has. A departing collection keeps its
whole count.

**Test.** `test_handing_a_name_over_hides_no_takedown_from_a_follower` in `tests/client/test_restrictions.py`.

**Cost.** None.

**Failed attempts.** None.

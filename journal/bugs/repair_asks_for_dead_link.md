# A repair asked only for a link that nobody served

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `repair_asks_for_dead_link`, rot could not be repaired after a second edition, although a mirror
of that edition had the file.

**Cause.** A repair chose one link, and preferred the baseline's, which was the first edition's.

**Fix.** A repair asks for each link that has the file in turn: the one that was downloaded, the latest, and then
earlier ones, up to four in all. Each gets 20 s at first, and then the whole patience.

**Test.** In `tests/client/test_destinations.py`: `test_rot_is_repaired_from_whichever_link_has_a_seeder`.

**Cost.** A repair that nobody can serve now takes up to four times its patience, plus 80 s, to fail.

**Failed attempts.** Giving each link its whole patience at once made an existing test time out, because its only seeder
had the earlier link.

# A gateway showed an excluded photograph as the cover of a new edition

**Found by.** An independent tester of the clients, on real processes.

**How it showed.** The operator had excluded it from a download. Once the publisher added any file, searches showed it again.

**Cause.** A new link was hidden only after somebody had made the gateway fetch its list of files.

**Fix.** While the home excludes any content, visitors get a cover only if the gate has cleared its list of files. The successor
of a withheld link is not listed at all until then, and the gateway fetches its list by itself.

**Test.** `test_an_excluded_photograph_does_not_return_as_the_cover_of_a_new_link` in `tests/daemon/test_reading_room.py`.

**Cost.** In such a home, a collection that is not held has no cover until somebody has opened it. The description of an
unrelated link is still shown unchecked.

**Failed attempts.** None.

# One `get` that timed out blocked every later one of its link

**Found by.** The independent review of a58953ad, on real processes.

**How it showed.** In a program that seeded part of a collection, a call for an unserved file timed out. So did all later calls, even for a
saved file.

**Cause.** A call that gave up could only remove the whole transfer, and left one that was seeding. Its request stayed first in the queue.

**Fix.** A request ends with the last call that awaits it. Its pieces stay, and so do the files and the seeding of earlier requests.

**Test.** `tests/cli/test_given_up_and_absent.py`.

**Cost.** None.

**Failed attempts.** None.

# A publication that was left to the daemon accepted damage that nobody was shown

**Found by.** An independent tester of the fixes to homes and checks.

**How it showed.** A person pressed Ctrl-C while the line was down. The daemon signed later, and checks took a truncated and a
lost file for her changes.

**Cause.** The stored request said that a person was there, whether or not one still was.

**Fix.** A request counts as a script's once its command has gone, or the daemon has restarted. A first check also lists what was
accepted. The daemon notices a departure within about two seconds, and, of several shares, only for the one that the command was
following.

**Test.** `test_a_person_who_has_gone_before_the_notice_accepts_nothing` in `tests/client/test_baselines.py`.
What is still open is shown by the strict expected failure `test_a_person_who_has_gone_accepts_nothing_in_the_later_of_two_shares`.

**Cost.** Such a request's edits need `verify --accept`.

**Failed attempts.** None.

# A publication that was left to the daemon accepted damage that nobody was shown

**Found by.** An independent tester of the fixes to homes and checks.

**How it showed.** A person pressed Ctrl-C while the line was down. The daemon signed later, and checks took a truncated and a
lost file for her changes.

**Cause.** The stored request said that a person was there, whether or not one still was.

**Fix.** Checks accept only the edits and removals that [an answer or `--add` has named](../consent.md), so it no longer matters who is watching.

**Test.** `test_a_person_who_has_gone_accepts_nothing_in_the_later_of_two_shares`.

**Cost.** An edit that needed no consent to be shared needs `--add` or `verify --accept`.

**Failed attempts.** A request first counted as a script's once its command had gone. Of several shares, the daemon noticed that only for the one that the
command was following.

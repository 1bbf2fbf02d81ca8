# An upgraded share loses its exclusion if it moves before it is shared again

**Found by.** An independent tester of moved folders, with the real release 0.2.0.

**How it showed.** That release had shared a symbolic link with an exclusion, without a daemon. After the upgrade, the collection moved to a new disk behind
that link, and `share --all-new-files` gave out the excluded file.

**Cause.** A home notes a symbolic link, and the files that are excluded, only when it shares or publishes. Release 0.2.0 recorded neither.

**Fix.** Open. One share or publication after the upgrade, before anything moves, prevents it.

**Test.** The upgraded case of `test_an_exclusion_follows_a_symbolic_link_before_its_first_share_since_an_upgrade` in `tests/client/test_known_issues.py` is a strict
expected failure. It imitates the earlier record by erasing those notes.

**Cost.** None.

**Failed attempts.** None was built.

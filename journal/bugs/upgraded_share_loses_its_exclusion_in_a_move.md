# An upgraded share loses its exclusion if it moves before it is shared again

**Found by.** An independent tester of moved folders, with the real release 0.2.0.

**How it showed.** That release had shared a symbolic link with an exclusion, without a daemon. After the upgrade, the collection moved to a new disk behind
that link, and `share --all-new-files` gave out the excluded file.

**Cause.** A home notes a symbolic link, and the files that are excluded, only when it shares or publishes. Release 0.2.0 recorded neither.

**Fix.** While a path's excluded files have never been noted, a new file elsewhere that matches its patterns [needs an answer](../consent.md).

**Test.** The upgraded case of `test_an_exclusion_follows_a_symbolic_link_before_its_first_share_since_an_upgrade`. It imitates the earlier record by erasing those notes.

**Cost.** None.

**Failed attempts.** None was built.

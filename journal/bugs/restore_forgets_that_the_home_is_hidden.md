# A home that was restored from before its first share forgot that it was hidden

**Found by.** An independent tester of the operator's tools.

**How it showed.** A home was backed up, and then shared a folder as hidden. Once it had been restored, `share --public` was no longer refused.

**Cause.** [The home's kind](hidden_link_is_later_served_publicly.md) was recorded only in the home.

**Fix.** [The file beside the home](restored_home_serves_excluded_file_of_a_share.md) says whether it is hidden, and a home that has no kind yet takes that.

Open: a home that has only mirrored or seeded downloads has no such file, and neither has one that is restored elsewhere. No fix is possible without a
trace outside the home, since the restore replaces everything else. Leaving one for every home that seeds was not attempted.

**Test.** `test_a_home_that_is_restored_from_before_it_seeded_stays_hidden`, whose case `get` is the strict expected failure.

**Cost.** The file has one more optional field.

**Failed attempts.** None.

# A database that was restored without its home served files that were excluded since

**Found by.** An independent tester of the operator's tools.

**How it showed.** The guide said to back up `library.db`. That file was put into a new home after a later exclusion, and
the daemon served the first link, with the excluded file.

**Cause.** [A restored home](restored_home_serves_excluded_file_of_a_share.md) is recognised by the key and the identity file
beside its database. Without them, the database passed for one of an earlier release.

**Fix.** A home is of unknown age, and its links are held, if its database names another key than the home's, or has links
of this release but no identity file. The guide now says to back up the whole home.

**Test.** `test_a_database_that_is_restored_alone_is_held` in `tests/client/test_restored_homes.py`.

**Cost.** Deleting `exclusions.identity` holds the home's links until they are confirmed.

**Failed attempts.** None.

# A database that was restored without its home served files that were excluded since

**Found by.** An independent tester of the operator's tools.

**How it showed.** The guide said to back up `library.db`. That file was put into a new home after a later exclusion, and
the daemon served the first link, with the excluded file.

**Cause.** [A restored home](restored_home_serves_excluded_file_of_a_share.md) is recognised by the key and the identity file
beside its database. Without them, the database passed for one of an earlier release.

**Fix.** A home is of unknown age, and its links are held, if its database names another key than the home's, or has links
of this release but no identity file. The guide now says to back up the whole home.

An earlier release's database names no key, and so was still trusted in a new home that had shared. It is now held if the record is only of other
paths, or if the record has none and another home has withdrawn something in that place. An independent tester showed that one path in common
defeated that, so a home that this release creates now notes that it is new, and holds any link of an earlier release. In a home that an earlier
release created, as on another computer, such a database may still [pass for an upgraded home's](restored_home_serves_excluded_file_of_a_share.md).

**Test.** `test_a_database_that_is_restored_alone_is_held` and
`test_an_earlier_releases_database_is_held_in_a_new_home_that_has_shared` in `tests/client/test_restored_homes.py`, and the test that follows it.

**Cost.** Deleting `exclusions.identity` holds the home's links until they are confirmed. So may restoring an earlier
release's database into its own home, if the only exclusions since are of paths that it does not have. So does copying an earlier release's
home over one that this release has created.

**Failed attempts.** Comparing only the record's paths missed a new home that had excluded nothing, whose record has none.

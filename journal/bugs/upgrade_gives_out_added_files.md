# Upgrading a share gave out files that had been added since

**Found by.** The independent review of e2e0ed49.

**How it showed.** After an upgrade from c5145e2, a share had a new link, with files that nobody had asked to share.

**Cause.** If an old link could not be served as it was, its folder was read again, and an earlier release's request has
no list of approved files.

**Fix.** Such a request may only issue a link that the path has had, or one whose files were all in its earlier links.
Otherwise it fails, and says to share the folder again.

**Test.** `test_an_old_share_whose_link_must_be_made_again_gives_out_nothing_new` and
`test_an_old_request_that_never_issued_a_link_gives_out_nothing` in `tests/library/test_migration.py`.

**Cost.** Such a share is not served until its owner repeats it. Nor is an old request that had never issued a link.

**Failed attempts.** None.

# An upgrade left an excluded file in an allowed edition

**Found by.** A tester of upgrades.

**How it showed.** A file that was only in an allowed older edition had been excluded under 0.3.0. After the upgrade nothing took
that edition down, and mirrors served on.

**Cause.** That release dropped the old link's list of files at the exclusion. Without a list, a link was taken down only by a
restriction that was new in the same transaction.

**Fix.** When an earlier release's edition is first examined, an allowed link without a list is taken down if any exclusion may
concern it.

**Test.** `test_an_allowed_edition_whose_record_an_earlier_release_dropped_is_taken_down` in
`tests/client/test_finishing_takedowns.py`.

**Cost.** An allowed edition that another computer issued may end too, as it would at the next publication. A home that 0.4.0 has
examined already ends the link at its next publication.

**Failed attempts.** None.

# On a new computer, `--keep` dropped every collection

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `keep_drops_every_collection`, the edition listed only the added folder, and nothing was said.

**Cause.** `--keep` took the lack of an edition in the home for an empty one.

**Fix.** It is refused in a home that has no edition of its own.

**Test.** `test_keep_is_refused_in_a_home_without_an_edition_of_its_own` in `tests/client/test_other_editions.py`.

**Cost.** A script cannot use `--keep` for its first edition.

**Failed attempts.** None.

# After `catalogue rekey` in a new home, the Publish page refused every folder

**Found by.** An independent tester of the clients.

**How it showed.** Adding a folder was refused with advice about `--keep`, and the page offered no way on. The command
still worked.

**Cause.** The page took the presence of a key for that of an edition, and so always sent `keep`.

**Fix.** The `key` method says whether the home has an edition, and the page goes by that.

**Test.** `test_the_page_publishes_from_a_new_home_that_has_only_the_key`, in Chromium.

**Cost.** The result of `key` has one more field, `has_edition`.

# A withdrawal by consent left a share serving the same link, and did not say so

**Found by.** A tester of the fixes to takedowns.

**How it showed.** A collection left the catalogue by `--yes`, and a share of its folder went on serving the listed link. Nothing
named it. `--without` stopped it.

**Cause.** Only `--without` ends the folder's listed links, and the search for copies that stay passed over listed links.

**Fix.** The takedown names the files that such a share goes on giving out. The share itself stays, since it was asked for apart.

**Test.** `test_consent_to_withdraw_a_collection_names_a_share_that_goes_on` in `tests/client/test_finishing_takedowns.py`.

**Cost.** None. A share that another command runs is not seen, and so is not named.

**Failed attempts.** Ending the share's link, as `--without` does, was built. It failed `tests/client/test_vouching.py`, which relies on
a share outlasting its place in the catalogue, and was undone.

# A withdrawal by consent left a share serving the same link

**Found by.** A tester of the fixes to takedowns.

**How it showed.** A collection left the catalogue by `--yes`, and a share of its folder went on serving the listed link.
`--without` stopped it.

**Cause.** Only `--without` ended the folder's listed links.

**Fix.** Both ask `links_leaving_with`.

**Test.** `test_consent_to_withdraw_a_collection_also_stops_a_share_of_its_link` in `tests/client/test_finishing_takedowns.py`.

**Cost.** The share must be asked for again, and confirmed.

**Failed attempts.** None.

# An edit that is accepted in a link's former folder is expected in its new one

**Found by.** An independent tester of the last fixes, on real processes.

**How it showed.** A symbolic link and its folder each had a baseline. The link was repointed to a sound copy. Before it was checked again, the owner edited
one file in the former folder, added another, and accepted both there. `verify` of the link then called an untouched file damaged, and the other missing.
This is a regression.

**Cause.** `pass_on_acceptance` in `archive/baseline.py` trusts a note of where the link leads, which changes only when the link is next checked. It holds back
only removals.

**Fix.** A check of the former folder first sends [the one record](../one-place.md) after its link. That folder then gets a record of its own.

**Test.** `test_an_edit_that_is_accepted_in_a_links_former_folder_is_not_expected_in_its_new_one` in
`tests/client/test_known_issues_with_controls.py`.

**Cost.** None.

**Failed attempts.** None was built.

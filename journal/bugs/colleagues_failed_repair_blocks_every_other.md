# One account's failed repair keeps its colleagues from repairing

**Found by.** An independent tester of the operator's tools.

**How it showed.** In a group's folder, the second account got "Permission denied".

**Cause.** A repair's scratch folder is private, outlasts a failure, and has one name for all accounts.

**Fix.** Open. The first account can repeat its repair, or delete `.lanternfish/repair-*`.

**Test.** The expected failure of `test_only_the_permissions_of_the_collection_itself_stop_a_check` in
`tests/archive/test_permissions.py`.

**Cost.** None.

**Failed attempts.** None was built. Opening the folder would show private files to other accounts. Left to try: a folder for each
account, which mirrors must learn to clear.

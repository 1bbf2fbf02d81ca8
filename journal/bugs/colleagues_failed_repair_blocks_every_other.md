# One account's failed repair keeps its colleagues from repairing

**Found by.** An independent tester of the operator's tools.

**How it showed.** In a group's folder, the second account got "Permission denied".

**Cause.** A repair's scratch folder is private, outlasts a failure, and has one name for all accounts.

**Fix.** A repair passes over a scratch folder that it may not enter, and numbers its own.

**Test.** The last case of `test_only_the_permissions_of_the_collection_itself_stop_a_check` in
`tests/archive/test_permissions.py`.

**Cost.** The other account's pieces are fetched again, and its folder stays until that account repeats its repair.

**Failed attempts.** Opening the folder was rejected, since it would show private files to other accounts.

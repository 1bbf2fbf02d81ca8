# A new file is called damaged if the removal of its namesake was accepted

**Found by.** The model's scene `checking`, on seeds 910001 and 910002. Release 0.2.0 does it too. It has been shown only with a simulated daemon.

**How it showed.** An owner deleted a shared file, accepted that, and wrote another file of that name. `verify` called it damaged, where the guide counts it as added.

**Cause.** The latest link still has the old file, and once the name is on the disk again, checks expect that version, even if the new file is then deleted.

**Fix.** Checks compare with [one inventory](../inventory.md), and no longer add the latest link's files to it.

**Test.** `test_a_new_file_under_the_name_of_an_accepted_removal_is_no_damage` in `tests/client/test_known_issues.py`.

**Cost.** None.

**Failed attempts.** None was built.

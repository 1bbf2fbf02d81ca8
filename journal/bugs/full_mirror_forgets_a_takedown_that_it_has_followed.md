# A mirror whose home was full forgot a takedown at its next start

**Found by.** A tester of the operator's tools.

**How it showed.** It had followed the takedown from memory. After a restart, and once the announcement had lapsed, it served the
withdrawn file.

**Cause.** Not even the new edition's pointer was stored.

**Fix.** The pointer is stored in the room that the home keeps in reserve, before the edition is followed.

**Test.** `test_a_mirror_whose_home_is_full_remembers_a_takedown_after_a_restart` in `tests/client/test_kept_collections.py`.

**Cost.** After such a restart the mirror serves nothing of the catalogue until somebody sends it that edition again.

**Failed attempts.** None.

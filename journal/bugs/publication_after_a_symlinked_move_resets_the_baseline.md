# A publication after a symbolic link had moved put back the old disk's baseline

**Found by.** An independent tester of moves and checks.

**How it showed.** A file that had been recorded on the new disk was truncated, and was called intact after the next unattended publication.
A removal that had been accepted there was called a loss again.

**Cause.** The publication took the new place's listed links for those of another collection, and replaced its baseline with the old
place's. But those links had followed the symbolic link.

**Fix.** A record that has followed a symbolic link inherits nothing a second time. A check finds the baseline of any earlier place, the
latest first.

**Test.** `test_a_scripts_publication_after_a_symbolic_link_has_moved_changes_no_baseline` in `tests/client/test_moved_collections.py`.

**Cost.** None.

**Failed attempts.** None.

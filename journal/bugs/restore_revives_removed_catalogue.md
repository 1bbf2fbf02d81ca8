# A restored home served a catalogue and a mirror that were removed after the backup

**Found by.** An independent tester of the operator's tools.

**How it showed.** A publication and a mirror were removed, and the home was restored to its old place. Both were seeding
again, and new readers fetched their collections.

**Cause.** [The file beside the home](restored_home_serves_excluded_file_of_a_share.md) recorded the links that a removal
ends. Removing a publication ends none, since a later edition may list them, and a mirror has none of its own.

**Fix.** That file also lists the ids of the last 1,000 seeding transfers that were removed, and a restored home drops them, with a warning.
Adding the same transfer again undoes that, until its next removal.

A collection that was dropped with `--without` came back likewise, once the relays had forgotten the newer edition. The file
now has the last signed pointer too, so the home knows of [that edition](restored_home_signs_over_newer_edition.md) at once
(`test_a_collection_that_was_dropped_after_the_backup_is_never_served_again`).

A restored home now [seeds nothing until its owner confirms it](../restored-homes.md), wherever it is. Beside its record, what was removed
since comes back paused.

**Test.** `test_a_transfer_that_was_removed_after_the_backup_comes_back_paused` and
`test_a_mirror_that_was_removed_may_be_removed_again_in_a_restore_elsewhere`.

**Cost.** A home that has removed a mirror now leaves those files beside it too. A transfer that was only paused after the
backup still runs again.

**Failed attempts.** The first version never took a transfer off the list. An independent tester found that a restore then
dropped, without a word, a share and a mirror that had been removed and added again. The same test now covers that. Since it
went by ids alone, it also dropped a new transfer that drew a removed one's id, and applied a removal in a trial copy to the real
home beside it. A removal now names what was seeded, and the home's folder.

The second version deleted the entry of a transfer that was added again. A second removal then listed only the new id, which the
backup did not have, as an independent tester showed. It also missed a publication whose paths had changed since the backup.
`test_the_last_removal_of_a_publication_outlasts_a_restore` covers both.

The same tester then found that a new record, as after a move to another folder, had no removals and yet vouched for every backup. The
home now keeps an encrypted copy of them. A backup that was restored under another name also took them for another home's, so
a home that seeds now records its name. The tests are `test_a_new_record_takes_over_the_removals` and
`test_a_restore_under_another_name_keeps_a_removal`. A restored home still cannot tell [a trial copy's removal](trial_copy_affects_the_real_home.md) from that of its own
successor. It applies both, and says so.

A home that only mirrored still wrote no record after a move, as another tester found. It now does so when it is opened
(`test_a_home_that_only_mirrors_takes_its_removals_along`). It cannot tell a move from a restore, so that record vouches only for later backups.

Nor could such a home tell that it had been restored, so it took a removal under a later name for another home's, as an independent tester found.
It now records its key's identity along with its name (`test_a_mirror_that_was_removed_after_its_home_was_renamed_stays_removed`). A trial copy of it in another folder
therefore no longer passes for a move, which had stopped the real home's record from vouching for its backups.

Treating every such copy without a record as a home of unknown age did pause the removed mirror in another folder. But a home that has removed nothing
has no record, so that also paused the mirrors after each ordinary restore in the old place, and after each move, which breaks P9 and P51. It was not kept.

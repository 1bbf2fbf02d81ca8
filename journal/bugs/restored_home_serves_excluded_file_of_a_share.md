# A restored home served a file that was excluded from a share after the backup

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** A folder was shared, the home was backed up, and a file was excluded. Once the backup had been
restored, the daemon served the first link again, with that file. A share that had been removed came back likewise.

**Cause.** Exclusions were recorded only in the home.

**Fix.** `library/rollback.py` has two rules.

1. Every commit copies the paths' exclusions, withdrawn content and ended links to an encrypted file beside the home, with
   a revision for each path. A home whose revision is behind takes on those restrictions before it serves anything, and
   goes on serving the rest. It catches up in memory, so a full disk does not stop it. A damaged library recovers its
   exclusions in the same way.
2. If the home's key file has both another inode number and another change time, and the file beside it is missing or is
   itself a copy, the home's age is unknown. Its own links are then held until a later request has confirmed their files, and
   the daemon pauses its mirrors and the downloads that seed.

Holding the links of every copied home would have been simpler, but would stop an archive after each restore, although
most of its links are unaffected.

The first version had these gaps, each of which now has a test:

- Under rule 2, downloads and mirrors went on seeding content that had been withdrawn after the backup.
- Confirming a held folder also revived its earlier links, with hidden files that the question had not listed. Earlier
  links with other files are now ended.
- A share that was still being read when the backup was made, and was removed later, was given out again. A path with no
  link left is now held if a link that the backup never issued has ended.
- If the file could not be rewritten, the outdated one vouched for a backup. It is now emptied, so that rule 2 applies.
- Two copies of a home in one folder gave different exclusions the same revision, and the file kept only the first. Each
  transaction now begins by catching up.
- ext4 reuses inode numbers at once, so a restored file could pass for the original. The inode's generation now counts too.
- A named pipe in the file's place, which another account can plant in a folder like `/tmp`, made every command hang, and so
  blocked withdrawals. The file is now read without blocking or following links, and up to a limit.
- A home that was an encrypted volume of its own left the file on the disk outside. It now keeps none, and relies on rule 2.
- A daemon that may write only to its home, as under systemd's `ProtectSystem=strict`, could not even empty a file that a
  command had left there, which then vouched for a backup. A file that the process cannot write now counts as a copy.
- Once its home had been deleted or moved, `--hidden` gave the file out with the folder around it. Anybody with a backup of
  the home could have read it. Such a request is now refused until the file is excluded or deleted.

Later attacks and the list of open cases led to these additions:

- **A backup from before the first share** had no key to the file. A home now gets its key before its database.
- **A backup from an earlier release** has none either. A second file beside the home, named after the home's folder, says
  that something has been withdrawn there. A home without a key that finds it falls under rule 2, and asks even an unattended
  command. A new home in a deleted one's place has a key, and so is not held. Once it withdraws something, the earlier
  home's file is replaced with a copy of itself, so that it vouches for no backup.
- **A home that is moved to another folder** on its disk does the same to the file that it leaves behind.
- **On a disk without hard links** the key could not be made. `system.rename_exclusively` now takes a lock there. This was
  also tried on exFAT under FUSE, across remounts. Only the Python interface can use such a home on Linux, since a command
  cannot make its control socket there.
- **A command outside a daemon's sandbox** trusted the file that the daemon could not write. The daemon now notes in the home
  that it was not allowed to, and every later backup carries that note.
- **A second restore at a new place** was not held, because the file that the first had written there vouched for it. An
  independent tester found this. A file that a home of unknown age writes now vouches only for backups that are made afterwards.
  At first a new file in the home told those apart, but it survived when an older backup was unpacked over the home. The identity file now does.
  A backup from an earlier release has no identity file to overwrite it with, so there the database tells, by having links that were never held.
- **A backup from before the first share** did not know that it was a copy, so the file that it wrote at a new place vouched for later
  backups, as an independent tester found. A new home now records its key's identity at once, and such a copy begins an epoch.
- **A move to another disk** left a file behind that vouched for backups made after the move. For a home that had only mirrored, 461afee2 caused
  this, as an independent tester found. The moved home begins an epoch, and a file now vouches only for backups of its own epoch, even if it has none.
  So a home that is copied back to its earlier disk is held there too (`test_a_record_left_on_another_disk_vouches_for_no_later_backup`).
  An independent tester then found that a home forgot its epoch once it had no file beside it, as on a volume of its own or after a second move.
  It now keeps the epoch that its identity file has (`test_a_moved_home_keeps_its_epoch_without_a_record`).
- **A home that becomes a mount point,** as in a container, cannot reach its file, which went on vouching
  (`home_used_through_a_bind_mount_is_vouched_for_by_its_old_record`, found by the tester of that fix). It now begins an epoch there, once. If
  it can still see its earlier folder, as with a plain bind mount, it also replaces the file there with a copy, as a moved home does. Earlier backups
  are then held too (`test_a_record_vouches_for_no_backup_of_a_home_that_became_a_mount_point`).
- **`catalogue publish` and the Python interface** asked nothing under rule 2, unless they had a daemon or a terminal. Both
  now do. An independent tester found that 69a7cc6f had undone this along with an unrelated question.
- [A database restored alone](library_db_restored_alone.md), and [removed catalogues and
  mirrors](restore_revives_removed_catalogue.md), have their own files.

All this was then replaced by one rule: a copied or restored home [does nothing until its owner confirms it](../restored-homes.md).
That entry also lists what cannot be noticed.

**Test.** The tables in `tests/client/test_restored_homes.py`, and `tests/upgrade/test_earlier_records.py`.

**Cost.** A home that has shared leaves one file in the folder above it, and a second once it has withdrawn something. Each change of exclusions syncs the first
too. A home that is moved to another disk serves none of its own links until they are confirmed, and asks about new files
from then on. Its mirrors and seeding downloads must be resumed. So it is with every restore of a home whose daemon has ever run in a sandbox.
A home also passes for a copy if, between two runs, its files
change owner and its disk renumbers them, or it is first seen through overlayfs. Every commit reads the file.
An unattended publisher in a copy of unknown age stops until somebody confirms its files.
An exclusion that was lifted after the backup returns with it. The home has up to four more small files, and a
path's record three more optional fields.

**Failed attempts.** Two were tried, and neither was kept.

- Holding every restored home closed the cases of a copy and of a sandboxed daemon. It also stopped the unaffected links of every
  ordinary restore until somebody confirmed them, which breaks P9 and P38. Seven tests of restores failed, beginning with
  `test_only_what_was_withdrawn_after_the_backup_stops_being_served`.
- Asking an unattended `share` too closes the last. On real processes, a seeder that had never excluded anything then exited
  with status 1 after its whole disk was restored, where it now shares again. That breaks P9 and P17 for every such service.

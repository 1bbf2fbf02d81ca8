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

These cases remain open:

- A snapshot of the whole disk, or a restore in place that replaces the file beside the home and keeps the inode of the
  home's key file. The machine is then in a state in which it once rightly served the file, so no local check can help.
  Only [a newer edition](restored_home_signs_over_newer_edition.md) reveals it.
- A backup from before the home's first share, or from before this fix, has no key to the file. Nor has a
  home on a disk without hard links, such as exFAT under Linux, where the key cannot be made.
  A backup without a key could be held if the file also said, without the key, which folder it belongs to. That is
  untried, since a new home in a deleted one's place must not be held.
- A home that has been used on two computers, or in two folders, knows in each only what was excluded there. Likewise, a
  command outside a daemon's sandbox trusts the file that the daemon could not write, if it opens the restored home first.
- Under rule 2, a command with neither a daemon nor a terminal asks only if the home
  knows that it has excluded something, because it may be a service that is starting again. An empty home would give out
  the same files.

**Test.** `tests/client/test_restored_homes.py`, and
`test_a_restored_home_without_a_catalogue_does_not_serve_what_it_had_excluded` in `tests/client/test_other_editions.py`.
`test_a_home_that_is_rolled_back_in_place_does_not_serve_what_it_had_excluded` and
`test_no_restored_home_serves_what_it_had_excluded` are the strict expected failures.

**Cost.** A home that has shared leaves one file in the folder above it, and each change of exclusions syncs that file
too. A home that is moved to another disk serves none of its own links until they are confirmed, and asks about new files
from then on. Its mirrors and seeding downloads must be resumed. A home also passes for a copy if, between two runs, its files
change owner and its disk renumbers them, or it is first seen through overlayfs. Every commit reads the file.
An exclusion that was lifted after the backup returns with it. The home has two more small files, and a
path's record two more optional fields. Earlier releases ignore them, and so serve what they always did.

**Failed attempts.** None.

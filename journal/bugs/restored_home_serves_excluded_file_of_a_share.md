# A restored home served a file that was excluded from a share after the backup

**How it showed.** A folder was shared, the home was backed up, and a file was excluded. Once the backup had been
restored, the daemon served the first link again, with that file. A share that had been removed came back likewise.

**Cause.** Exclusions were recorded only in the home.

**Fix.** `library/rollback.py` has two rules.

1. Every commit copies the paths' exclusions, withdrawn content and ended links to an encrypted file beside the home, with
   a revision for each path. A home whose revision is behind takes on those restrictions before it serves anything, and
   goes on serving the rest. It catches up in memory, so a full disk does not stop it. A damaged library recovers its
   exclusions in the same way.
2. If the home's key file has both another inode number and another change time, and the file beside it is missing or is
   itself a copy, the home's age is unknown. Its own links are then held until a later request has confirmed their files.

Holding the links of every copied home would have been simpler, but would stop an archive after each restore, although
most of its links are unaffected.

These cases remain open:

- A snapshot of the whole disk, or a restore in place that replaces the file beside the home and keeps the inode of the
  home's key file. The machine is then in a state in which it once rightly served the file, so no local check can help.
  Only [a newer edition](restored_home_signs_over_newer_edition.md) reveals it.
- A backup from before the home's first share, or from before this fix, has no key to the file. It is like an empty home.
- A home that has been used on two computers knows on each only what was excluded there.
- An exclusion that was committed while the file could not be written, if no later commit wrote it.
- Under rule 2, downloads and mirrors go on seeding. A command with neither a daemon nor a terminal asks only if the home
  knows that it has excluded something, because it may be a service that is starting again. An empty home would give out
  the same files.

**Test.** `tests/client/test_restored_homes.py`, and
`test_a_restored_home_without_a_catalogue_does_not_serve_what_it_had_excluded` in `tests/client/test_other_editions.py`.
`test_a_home_that_is_rolled_back_in_place_does_not_serve_what_it_had_excluded` is the strict expected failure.

**Cost.** A home that has shared leaves one file in the folder above it, and each change of exclusions syncs that file
too. A home that is moved to another disk serves none of its own links until they are confirmed, and asks about new files
from then on. An exclusion that was lifted after the backup returns with it. The home has two more small files, and a
path's record two more optional fields. Earlier releases ignore them, and so serve what they always did.

**Failed attempts.** None.

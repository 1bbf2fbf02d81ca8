# Read errors

A loose cable and a bad sector give the same error, and no wait tells them apart. The store used to decide after three
attempts, about six seconds, that the data was damaged. It then needed a second mechanism, which searched the files that
it had set aside, to undo that verdict.

## The rule

A piece stops counting as verified only when it has been read and found wrong, or its file has gone. After three
attempts, an unreadable piece is read again every 15 s and is also asked of seeders. Whichever succeeds first ends the
wait, so nothing has to guess. Until then the download is not saved, and its waiting reason names the file.

- **A draft** is overwritten in place with the same bytes, which makes a disk remap the sector. In case it does not, the
  draft [gets spares too](bugs/drafts_bad_sector_is_fetched_for_ever.md).
- **A saved file** is never written to. The fetched parts are kept as spares in the staging folder, and need no record,
  since each is verified whenever it is read. At the last step, a file that still cannot be read is copied with its
  spares, and is swapped only if the copy matches its root.
- **An unreadable ledger** is discarded only if there is no draft, because saved files can be hashed again. Otherwise
  the download waits and names it.

## Rejected

- **Waiting, and advising `verify`.** It is less code, but an unattended mirror or draft with a bad sector would wait
  for ever, and `verify` knows nothing of drafts.
- **Starting the repair that `verify` uses, from a mirror.** It would need the locks that the mirror's own download
  holds, and would leave `get --seed` without a repair.

## Limits

- A file that is found wrong leaves its folder at once, so its unreadable parts are then fetched again too.
- A file that an earlier release set aside is taken back when the download starts, if all of it can then be read.
- The swap needs room for a second copy of the file, and the old one stays in `replaced`.

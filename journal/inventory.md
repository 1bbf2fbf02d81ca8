# One inventory for each collection

A collection has one list of names, sizes and hashes, and `verify` compares with that. A link or a first check adds to it.
Only an answer that names a file, or `verify --accept`, changes or removes an entry.

## The problem

Release 0.3.0 worked out what a check should expect from [four sources](baselines.md): a baseline in a file, the amendments of
the path's links, the latest link, and notes (`.alias`, `.real`, `.next`) that tied the baselines of symbolic links to those of
real paths. Whether a link accepted a change depended on a guess that somebody was at the terminal. Testers kept finding orders of
events in which the sources disagreed:

- The latest link [brought back an entry](bugs/new_file_under_a_removed_name_is_called_damaged.md) whose removal had been accepted.
- The guess about the terminal [accepted damage unseen](bugs/interrupted_publish_accepts_damage_unnamed.md).
- One of two baselines [overwrote the other](bugs/edit_accepted_in_the_former_folder_changes_the_links_baseline.md).

## The decisions

| question | answer | rejected |
|---|---|---|
| Where is it stored? | As a document of the path's record, so it is committed with the link and moves with the record. | A file, as before, which a crash can separate from the link. A table of its own, which every move would have had to keep in step. |
| A path that has only been checked? | It gets a record too. `is_only_checked` keeps that from counting as a share: it must not lift the caution after lost exclusions, or put a download's path in the record beside the home. | |
| A download? | Its own record is its inventory, until a file is added, shared or accepted. The inventory then notes the download's link and the date of its `saved` marker, and takes in the download's files again when either differs. | Comparing the marker's date with the inventory's, which a wrong clock defeats. |
| A link that gives out another version without an answer? | The entry stays, and is marked `superseded`. The file fails its check in either version, since readers cannot fetch the recorded one. | Comparing with the latest link at each check, which is how an accepted removal came back. |
| A person's `share` that raises no question? | It accepts nothing, and its notice names the files and `--accept`. | Asking every time, which would stop scripts that only share. |
| An excluded file that has gone? | It is missing until that is accepted, or [a person asks for a link](bugs/verify_wants_a_withdrawn_file_back.md), whose notice names it. | Dropping it at any publication, which would let a script hide the loss of a private master. |
| A damaged inventory? | Checks fail until `--accept`, as with a damaged baseline. | Rebuilding it from the links, which would vouch for a script's truncation. |
| Two writers? | A scan prepares its entry outside the transaction, and makes it again inside if the inventory has changed. An acceptance that is overtaken fails. | A lock that a check would hold while it hashes. |

A file with other bytes, its old size and a new date is called "edited or damaged". Rot in a copy without dates
[cannot be told from an edit](bugs/accept_records_rot_in_a_download.md), so the label was the only part that could be fixed.

## Earlier homes

A baseline is stored under a hash of its path, so no conversion can list them. `archive/earlier_baselines.py` therefore makes the
inventory when a path is first checked, linked or moved, as 0.3.0's next check would have. The record notes which baselines it has used
up, so that a new folder in a collection's former place inherits none.

`tests/upgrade/verdicts.py` checks every collection in the sample homes, as it was left and with every file cut short. It ran with both
releases, and all 126 verdicts agree. `verdicts.json` keeps them for a test. The home of 79e9ced has no finished collection to check.

The first comparison had two differences. A folder had moved to another disk behind a symbolic link, an edit had been accepted through
that link, and a check by the real path then missed the link's baseline and called the edit damage. The conversion now also looks
under the record's place.

No sample has a download that its owner has changed, so 0.3.0 was also made to leave eleven, by different orders of edits, additions,
removals, shares and acceptances. Both releases gave the same verdicts on those too. That comparison is not kept as a test.

These differences are intended. The samples have none of the first three, so `tests/client/test_baselines.py` builds them.

| case | 0.3.0 | now |
|---|---|---|
| Never checked, and a link of unknown origin lacks a file that an earlier one had | intact | missing |
| Never checked, and such links have different versions | intact | `unconfirmed` |
| A person's edit came with an exclusion, which ended the link before it | damaged | `unconfirmed` |
| The folder to which a symbolic link led before it was repointed | compared with a copy of the baseline | `recorded`, if the record has moved since the upgrade |

The `.real` and `.next` notes are not read. If a symbolic link and its folder each had a baseline, the link's is used. An edit
that was accepted only by the other name is then reported once more.

## The cost at 149,500 files

The worry was that every change rewrites the whole inventory. But each link already stores a larger document of the same files,
and so did the amendments. An unchanged inventory is not written, and a check builds its manifest directly unless two names conflict.

These are processor seconds for files of a few bytes, from one run of each release on a busy machine.

| | 0.3.0 | now |
|---|---|---|
| first link: scan, commit | 41.0, 3.4 | 39.4, 3.1 |
| first check | 22.4 | 17.4 |
| second check | 17.8 | 15.2 |
| link with one more file: scan, commit | 28.0, 3.5 | 27.4, 3.5 |
| check after it | 18.1 | 15.3 |
| size of the home, peak memory | 113 MB, 433 MB | 101 MB, 349 MB |

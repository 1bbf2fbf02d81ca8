# One place

How does a home know that a folder is an earlier collection under a new path? Now only because its owner says so. Nothing here was timed.

## The problem

Release 0.3.0 [inferred moves](one-match.md) in two ways. A publication matched folders by their files, then by path, then by name. A
symbolic link that had been repointed had its record copied to the new target, if enough files there had the old sizes. The guess then
changed records: it handed out licences, exclusions and baselines. That took about 840 lines, each round of fixes added a case, and five
known bugs were still open. Two common logos brought a stranger's exclusions. A copied record stayed behind, so a link that returned to
its first disk [revived a lifted exclusion](bugs/move_back_revives_a_lifted_exclusion.md) or
[hid a truncation](bugs/returning_symlink_discards_a_later_record.md). And a folder whose largest file had been repaired was not
recognised, with no way for its owner to say that it had moved.

The causes were two: evidence that can mislead was allowed to change a record, and one collection could have several records.

## The rule

A collection has one place, the path as it was first typed. Whatever is there is that collection. Only `--moved` changes the place. The
record is one row, under the real path, and a move gives that row a new key together with everything that names it: listings, transfers,
schedules and left-out paths. All other code therefore looks a record up by its real path, and knows nothing of moves. An undeclared move
looks like files or collections that come and go, which [needs an answer](consent.md).

| question | decision | rejected |
|---|---|---|
| What identifies a collection? | Its place. | A marker file in the folder, which fails on a read-only disk and is duplicated by a copy. The inode number, which a new disk changes. |
| When is a move stored? | In its own transaction, before the review. A preview makes it on a copy of the snapshot. | With the request, as 0.3.0 did. Then the early withdrawal, the binding of patterns and `--keep` must each pretend that it has happened, and `--exclude` beside an exchange hits the wrong collection. |
| What if the command is repeated, as with `--confirm` or by a service? | The record keeps the old path, with the inode number that the new one had. The same pair is then no move. | Treating "nothing at the old path" as done, which would undo an exchange. Remembering only the paths, which would ignore a second, real exchange. |
| What if the new path has a record? | It is set aside under `NEW (replaced)`, from where it can be moved again. | Deleting it, which forgets what was withdrawn. Merging, which caused the bugs above. Refusing, which leaves no way to declare a move late. |
| Do the exclusions of that record stay? | Yes, and so do those that a folder above or inside had for the collection. | Moving nothing but the row. A file that its owner had excluded under the new path is in the old link, and would go out unasked. |
| What if a repointed link leads to a folder with its own record? | That record gives way if it knows no other link or file. Otherwise the request stops, and names both moves. | Letting either win. The first draft let the folder's record win, and was dropped on reading the old tests: either choice lets a check pass over a loss that only the other record knew of. |
| What about a folder that was left out, and so has no place? | It stays out beside each neighbour that moves. | Ignoring it. Once its parent's link led to a new disk, `--subfolders` would take it for new. |
| Does a renaming end the lasting link? | No. `--cite-as` does. | Ending it in case the name was meant to be hidden. A script then broke every citation, and said so afterwards. |
| What does a new computer go by? | A declared move, else the same link, else a name that only one entry and one path have. It asks about every file anyway. | Counts of files and bytes, as 0.3.0 did. |

## What failed on the way

- The first version carried an outer folder's exclusion only if the relative path to that folder had changed. From `box-1` and from `part 1`
  it is `..` both times, so `box-1/notes/names.csv` was dropped. The converted tests caught it. It now compares the paths in both directions.
- A collection that was taken down and then renamed passed as new with `--all-new-files`, because its old link made its files count as public.
- The question offered `--moved box-1 box-3` after a renumbering, since only those two paths had left and arrived. That would have swapped the
  licences. It now names a pair only if no other collection has changed.

## What it costs

- A person who renames a folder has one more thing to type. The question prints the flag if only one folder has left and one has arrived.
- A symbolic link that is pointed at another collection takes the record along. The former folder's check then [fails until it is accepted](lost-records.md).
- A split or a copy inherits no pattern. Its excluded files are still [recognised](excluded-files.md), but only so that a request can be stopped.
- A disk that renumbers its inodes at each mount, such as exFAT, can make a repeated exchange count as a second one. The result is a question.

## Earlier homes

An alias becomes the place, and the links that a collection had brought along join its own. The copy of a record that 0.3.0 left behind stays
until its collection returns, and is then set aside.

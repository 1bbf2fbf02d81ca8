# Restored homes

How does a home know that it has been copied or restored, and what may it then give out?

## The decision

A copied or restored home contacts nobody, and changes no collection, until its owner confirms it. Before, a home guessed its
age from six small files and a record with revisions, and went on unasked. Each guess had cases in which a backup looked
like a healthy home, or the reverse, and seven bugs stayed open.

| option | why it was or was not taken |
|---|---|
| Go on unasked, and catch up from a record | It fails wherever the record is out of reach, and a reader keeps none. |
| A confirmation, and no record | It is the least code. But an owner who confirms without repeating an exclusion leaks a file that the record had protected. |
| **A confirmation, and a plain record** | Taken. The record is written at each change, and read only when a copy is first opened, or after damage. |

## The stamp

Each change of choices makes an empty file with a new name, which the database names. A second empty file has the first one's
inode number and change time in its name.

- One file for the life of the home is not enough. A backup that is copied over the home keeps its inode.
- One matching number is enough. `chown` alters the change time, and some disks renumber their inodes.
- The numbers are not in the database, so that damage to it neither holds a home nor confirms one.
- An old stamp with a second link is spoilt before it is deleted, since a backup made of hard links has the same file.
- Saved progress makes no stamp. Every other change does, even on a full disk, by renaming an earlier stamp's files.
- A failed commit leaves its stamp behind, since it may have taken effect all the same. The next attempt deletes it before making
  another. Deleting only after a success let a waiting command use up each inode as it came free.

## The record

It is a snapshot: each path's exclusions and ended links, what is seeded, the last edition, the network and the kind. Its entries need no
revisions, because combining rules strictly can be repeated. Each copy in a folder has a file of its own, so a trial copy no longer
changes the real home.

A transfer that a record lacks is paused, and not removed. A trial copy and a successor look the same, and a pause loses nothing.

Without a record that vouches for it, a confirmed home still serves none of its own links until they are shared again. Serving them
would make a move to a new computer one step shorter, but would give out every file that was excluded after the backup.

## Numbered changes

A snapshot of the home alone keeps every inode, so no stamp can show it. The stamp's name therefore counts the changes, and the record is renamed to
that number after each commit. A record with a higher number than its home proves a restore.

| option | why it was or was not taken |
|---|---|
| Merge the record at every start | A stale record would keep reviving exclusions, and pausing new shares. |
| A number inside the record, and a second write to mark it committed | Each start would have to decrypt it. An old record that is copied over one which is written in place keeps its inode, and would vouch. |
| Never vouch, and hold every restored home's links | It is the least code, but a seeder stays away until a person has confirmed each file. |
| **The number in the record's name** | Taken. The rename is the mark, so a crash leaves the number behind and never ahead. A restored record is a new file under an old name. |

## What cannot be noticed

- A snapshot of the whole disk, which has the same inodes.
- A home that has only ever downloaded, without a daemon or an invitation. It has no database, and no choices to lose.

A backup from before format 3 looks like a home that is being upgraded, so both are asked about if they seed. Once confirmed they serve their links, unless
a later home has seeded in that place.

These are noticed, but only the owner can know what they lack: a removal, a mirror's limit or a change of network, in a restore
where there is no record; and an exclusion that was made in a copy elsewhere, or by a service that could not write beside its home.

## Conversions

Each record in the database says how many conversions it has been through. A number in the file's header would have no
checksum, and a salvage could lose it. With a count in each record, a full disk only postpones storing the result.

# Files in doubt, and files that stay at home

## What changed bytes mean

Five bugs had one cause: the program decided by itself what other bytes under a file's recorded size and date meant. It
decided differently for a replaced file, an overwritten one, one in an overlapping folder, and one whose date FAT had moved
by an hour, and it put its question inside the one about privacy.

Now there is one rule. Such a file is *in doubt*, and keeps its recorded hashes until its owner gives it a new date or
answers a question about that alone. It is then an ordinary edit, which a home that has excluded something also asks about.

| question | decision | rejected |
|---|---|---|
| Two questions, one `confirm`? | Each has its own code, and a refusal gives the codes joined by `-`. | One code for both, which let the box about privacy sign corrupt bytes. |
| A service that cannot be asked? | It serves the intact files and waits. | [A refusal, a new link and the old link](bugs/replaced_file_of_same_size_and_date_keeps_old_link.md). |
| A file that was replaced, and not overwritten? | Even a service is refused, since rot never does that. | Waiting, which would hide a person's act from their script. |
| Which dates are the same? | Those that differ by whole quarters of an hour, up to 26 hours. Such a file is still read. | A tolerance of seconds, under which a quick edit would pass for rot. |
| Disks without change times? | Every request reads every file. Such a disk shows by a change time in steps of 10 ms, or before the date. | Reading everything on every disk, which would make correcting one title take hours. |
| Dates outside 1677 to 2262? | They are clamped where they are read. | Wider records, since only equality matters. |

On a disk with dates in steps of 2 s, one edit in 450 that keeps the size, and comes within 26 hours of the last, looks like a
change of time zone. The owner is then asked needlessly. In a download, `verify` takes it for rot, and keeps it in `replaced`.

Rot leaves the change time alone, so a request does not notice it. That is safe, since the link keeps the recorded hashes.
A check that finds it marks the file's record, so the next request reads that file and asks. A file that cannot be read at all
keeps its record and raises no question, or one bad sector would stop a whole service.

Records went by path alone, so renaming a folder gave its rot a link. A file without a record now takes the one with its inode
number and either its name or its size and date, from its own collection or from the one whose top folder had the same inode number. Matching by size and date alone
was rejected, since unpacked scans often share both. exFAT renumbers its inodes, so there this holds only until it is mounted again.

## Files that are moved or copied

Every record was found by a place: a path, an inode number, or the folder beside a download. So a rotten file that was copied,
or moved to another disk or collection, passed for a new one, as did [a moved download](bugs/moved_download_is_shared_with_its_rot.md).

Now the home knows a file wherever it is. `library/known_files.py` indexes what the home has shared, checked, downloaded or
mirrored. A newly hashed file is a known one if it has that one's size and date, and its inode number or its name. If it then has
none of the known contents, it gets no link and no baseline until its owner answers or gives it a new date.

| question | decision | rejected |
|---|---|---|
| Where is the knowledge kept? | In the home. | Looking at the old place, whose disk may hang. An extended attribute, which FAT and most copies lose, and which would mark a file as ours wherever it is passed on. |
| Does a copy take the recorded hashes, as a renamed file does? | No, it is refused. | Taking them. A wrong match would then cost a wrong link, and now costs a question. |
| Volumes that were unpacked together, each with an `info.xml` of one size and date? | A mere namesake counts only if its change time is later than the record, or if one of up to eight sampled pieces is the same. | Name, size and date alone, which would ask about every volume. |
| A disk or an archive that rounds dates? | A date that is a multiple of 100 ns, 1 µs, 1 ms, 10 ms, 1 s or 2 s matches any that rounds to it. | A fixed tolerance, under which a quick edit would be asked about. |
| A lost or damaged index? | It is rebuilt from the hash caches, the latest links and one small file for each download. | Syncing it, at three syncs for each collection. |

The index takes about 290 bytes for each file. On a busy machine, it and the withdrawal of consent took 1.1 s of the 3.6 s of
processor time in a first share of 20,000 files of 1 kB, and 0.4 s of 6.5 s for 300 collections of one such file.

The other price is that a home has a trace of the downloads [that it lists](bugs/home_remembers_deleted_downloads.md), which [the threat model](../docs/threat-model.md#others-on-your-machine)
states. Whatever can recognise a copy can also confirm that the file was there.

### What cannot be known

In each of these cases two histories leave the same bytes and metadata in everything that a request may read.

| case | it looks exactly like | so it is |
|---|---|---|
| This home never had the sound file, and no download's record lies on the way to it. So it is too for a moved download, once the home's `hashes` folder is lost. | anybody's own file | taken for new |
| The copy has a new date, as after a plain `cp`. | an edit | taken for new |
| The copy has both a new name and a new inode number. | the next scan of a batch, with the same size, date and margins | taken for new |
| The copy is older than the record, and has no sampled piece in common with it, as when the file has only one. | a sibling that was unpacked with it | taken for new |
| An unrelated file arrives later with a known name, size and date. | a bad copy | asked about |

Two further limits are choices. A mirror's copies are noted only while the index is
below 256 MiB. And a rebuilt index has only each path's latest files, and dates each record by its cache's last change.

### A failed attempt at copies with new dates (K24)

A record inside the download's folder would travel with it, but the contract allows only the collection's files there, and it would
spoil bags. It was not built.

Matching by content was built: a file is asked about if a known one has its name and size, and all but one of its sampled pieces. Each
file below had a new date and a new place.

| file | should be | was |
|---|---|---|
| 4 MiB, with one flipped bit | refused | refused |
| 100 kB, with one wrong byte | refused | shared |
| 4 MiB, with a corrected header | shared | refused |
| 4 MiB, with 50 kB silenced | shared | refused |
| another blank scan of that name and size | shared | refused |

Hashes of pieces do not tell a flipped bit from an edit, so this stops services over ordinary work, and `touch` cannot answer it. It was dropped.

## Signs of a write

A download's file is repaired unasked if it has its size and date. These further signs were weighed, to spare edits that keep both (K2).

| sign | attack | verdict |
|---|---|---|
| The change time has moved. | `chmod`, a backup by hard links and a mirror's own links move it too, and FAT has none. Every fault test makes rot by writing and restoring the date, which is exactly such an edit. | Built. 30 of 224 tests in four files failed. No observer outside the kernel could show any more that rot is repaired (P55), so it was dropped. |
| The file has a new inode. | A copy of the whole download renews all of them, and exFAT does at each mount. | Kept, if no more files have new inodes than have not. FAT's are ignored. |
| The date has moved by a time zone. | FAT moves all of them. | Kept, by the same count. |
| The difference is more than a bit or a sector. | Correcting one digit flips one bit, and `get` sets the file aside before it has the original. | Not built. |
| A file with two names has a new date. | The storm and `restore_overwrites_later_edits` require a running seeder to restore it. | Kept for every opening of a download, and so for `get`. |

A wrong sign costs a plan, and never lets rot be accepted or shared, since those still go by size and date alone. The record of dates
grows by 8 bytes for each file, and saving examines each file two or three more times. Earlier records gain inodes at their next `get`.

## Which files stay at home

One list of names applies on every system, so that a NAS's folder makes the same link wherever it is mounted. The hidden
flags of Windows and macOS count too, although a copy may lose them. Refusing a flagged file would have kept every link the
same everywhere, but would have stopped existing services at the upgrade. A link that already has such files stays served,
with a warning that names them.

## What an exclusion stops

Excluding one published file stops its whole collection until the next edition. Serving the rest under the old link was
rejected: its manifest has the file's name and hash, and small files share pieces. The page says so before and after.

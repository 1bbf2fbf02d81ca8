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

## Which files stay at home

One list of names applies on every system, so that a NAS's folder makes the same link wherever it is mounted. The hidden
flags of Windows and macOS count too, although a copy may lose them. Refusing a flagged file would have kept every link the
same everywhere, but would have stopped existing services at the upgrade. A link that already has such files stays served,
with a warning that names them.

## What an exclusion stops

Excluding one published file stops its whole collection until the next edition. Serving the rest under the old link was
rejected: its manifest has the file's name and hash, and small files share pieces. The page says so before and after.

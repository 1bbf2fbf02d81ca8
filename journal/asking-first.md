# Asking before a file goes out

**The design below has been replaced.** A sixth attack found four more ways past its signs, so the second option in the
table is now the rule: [every new file is confirmed](bugs/confirming_one_list_releases_another_file.md), once a home has
excluded anything. The list of files that a request carries, and the confirmation by code, remain.

## The problem

[Three attacks](attacking-the-store.md) on the application layer found 41 ways to publish a private file. Most had one of two causes.

1. **A folder was read later than it was asked for.** Hashing may wait for hours, and a failed request is tried again. Whatever had appeared
   in the folder by then went out, although its owner had never asked for it.
2. **An exclusion is a pattern of paths.** After a rename, a move or a copy, the file had a name that no pattern covered. The first answer was to keep
   fingerprints of excluded files. That missed a file that was also edited, a file that was added to an excluded folder later, and all but 1,000 files of each collection.

## The options

| option | what it catches | what it costs |
|---|---|---|
| Confirm every new file, in every home | Everything that the owner reads | `share PATH` must work unattended, so this breaks the command-line contract. |
| Confirm every new file, once a home has any exclusion | The same | One more step for each added file, for ever. An owner who is asked every time stops reading the list, and scripts that exclude `*.tmp` and publish a new tape would fail. |
| Track inodes | Renames within one disk | It misses moves between disks, and editors that save by replacing. Inode numbers are reused, and exFAT has none that last. |
| More fingerprints | A few more cases | Each attack had found the next case within minutes. |
| **Fix the list of files with the request, and ask when something excluded has left its place** | Any move or rename that leaves a gap, however the file was changed, since the evidence is its absence | A question after an excluded file has merely been deleted. |

The last option was built, in `library/review.py`.

## The design

**A request carries its list of files.** Validation already selected the files. It now stores eight bytes for each one's name, size and date with the
transfer. After hashing, any file that is not on that list fails the request. So neither a restart nor a retry can give out more than was asked for, and no
check has to be made twice.

**The home records where its excluded files and folders are.** If one is missing at a later request, nobody knows where it went, so every new or changed
file is in doubt. The request is refused with the list of those files and a code, which is a hash of the list. Repeating the request with the code confirms it.
A plain `--yes` was rejected, because it would be pasted into scripts and would then confirm lists that nobody had seen.

The same question covers three weaker signs. A new file may look like a copy of an excluded one. It may match a pattern of another collection in the
edition. Or it may resemble the name of an excluded file that has changed: [the fourth attacker](attacking-the-store.md#round-4) renamed a visitors' list and
began a new one, which leaves nothing missing. These three are guesses, but a wrong guess now costs one question, where it used to include or omit a file in silence.

## What it replaced

- Stored samples of excluded files, with their limit of 1,000 and the taking of turns within it. The original is now read only when a lookalike appears.
- The search for twins of excluded files, and the second check of fingerprints after hashing.
- The guess that a new subfolder inherits the patterns that at least two neighbours share.
- A second implementation of the rules for previews. A preview is now the request's own review, made on a draft that is thrown away.

## What it does not do

- A copy that has been edited, or has a new name and a new date, is a new file. So is a file that came and went in an excluded folder between two requests.
- An earlier release did not record where its excluded files were, unless its daemon listed the folder. Until the first request, only its patterns are known.
- An empty pattern used to lift a path's exclusions, and [is now refused](bugs/unset_variable_lifts_exclusions.md).
- A file that a wildcard has begun to match since its collection was last shared is unknown to requests for other collections.
- Confirming ends the reminder of a missing file for the whole home, unless it comes back. An unedited file is still recognised afterwards by its size and its name or date.
- Every request looks at every excluded file in the home, so a disk that hangs holds up the sharing of other folders if something on it is excluded.

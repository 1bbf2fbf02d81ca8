# Excluded files

With `--all-new-files`, an exclusion used to follow a part of a collection only if the part's *published* files showed where it had come
from. The rule that told a part from a folder with a common licence was a guess, and it was wrong
[both](bugs/parts_of_a_collection_lose_their_exclusions.md) [ways](bugs/common_licence_withdraws_a_new_collections_files.md), in silence.

Now each review notes the excluded files of its own paths (`library/excluded_files.py`), and the notes outlast the files.

| a new or changed file | its folder has files of that collection, whose patterns match it | otherwise |
|---|---|---|
| is one that another collection has excluded | It stays excluded. | A question |
| is not | A question. If the only common file may be a licence, it is asked only about a namesake. | It goes out. |

So a wrong guess about a folder now costs a question. Nothing here was timed.

| question | decision | rejected |
|---|---|---|
| What identifies a file? | Its size and eight samples of 4 KiB, read once for each state of it. A larger file than that stays excluded unasked only if it also has its date, and is otherwise a question. | Name and size, which the scans of all boxes share. The date, which `cp` loses. The whole content, since excluded masters can be terabytes. |
| How many are noted? | 2,000 entries in each review of a path, nearest first, and 4,000 files in all. A path with more always leaves doubt. | No limit, since an excluded folder may hold years of backups. |
| A disk that is mounted in an excluded place? | It is not touched, where the system lists its mounts. | Reading it, since it may have been excluded because it hangs. |
| A file that moves within its collection? | The waiver covers it, as before. | A question. Scripts publish finished work by moving it out of an excluded `drafts`. |
| Content that the catalogue, or that collection, gives out anyway? | No question. | One for every new collection whose licence is also in somebody's `drafts`. Counting any link, since a share may be meant for one person. |
| A recognised file without any other sign? | A question. | Excluding it, since its owner may have moved it in order to publish it. |

The first version still spared a namesake beside one common file, if the original was in its place. A tester's scene, in which a copied
consent form gains a line, showed that this is doubt too.

A second tester found [five more mistakes](bugs/first_notes_of_excluded_files_guessed_wrongly.md). Whether a new folder gets the patterns for
*later* files was still a guess, which was made in silence. Since [moves are declared](one-place.md), no folder gets another's patterns, and a
recognised file is always a question.

## The waiver needs no likeness to stop

The waiver was then [narrowed](consent.md) to collections that never had exclusions. Two leaks remained: an excluded file that was edited, renamed and moved into
one of those, and a later private file in a copy of a collection. In both, the home had evidence that it did not use. Now the waiver covers a file only if no exclusion can be
meant for it.

- **Any collection's pattern ends it for the files that it matches,** from any folder on their path. This replaces two narrower guesses, a namesake that matches its pattern
  and a pattern whose files were never noted. Those needed the code. This is far broader, so `--add` answers it too, and a service waits instead of failing.
- **A vanished file ends it until an answer.** A noted file has vanished if neither its place nor its bytes are among the excluded files. So editing or renaming it where
  it lies stops nothing. Its note keeps which answers have come since: the catalogue's, or a shared path's.

| rejected | why |
|---|---|
| No waiver in a home with exclusions | That is the only home in which it does anything. |
| Find copies by their common files, and end the waiver there | A common licence would end it everywhere, and for all files. |
| Let a pattern lapse where a person has let one match out | The next match in a copied collection is no less private. The price is that `*.pdf` in one collection makes a script name its PDFs in all. |
| Ask only in the request that sees the file vanish | The file may lie on a desk for a night. |
| Let any answer end the doubt everywhere | An answer about one share has not shown the catalogue's new files. Only a path that has no link yet takes any answer, or each new folder would be asked about for ever. |

## What is left

A private file passes for new if no pattern matches it, its bytes are not noted, and nothing was seen to vanish since the last answer:

- It is an edited and renamed *copy*, or arrives only after the answer. The disk then looks just as it does after a new scan has been added.
- Its original was never noted: that is newer than the last request, beyond the limit, on another disk, or unknown to a restored home.
- It left a folder that no request has read since, such as another share or one that is left out. A request reads only its own paths, since another's disk may hang.

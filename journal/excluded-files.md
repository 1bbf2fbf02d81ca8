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

## What is left

The waiver has since been [narrowed](consent.md) to collections that never had exclusions. An excluded file that reaches one of those goes out if it was both
edited and renamed, or if it was never noted: it is newer than the last request, beyond the limit, on another disk, or unknown to a restored home.

An edited copy is asked about if it has kept its name, and still matches its pattern. Asking about every namesake would stop a script at each `index.csv` and `0001.tif`.

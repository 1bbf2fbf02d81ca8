# One match

Release 0.3.0 worked this way. [One place](one-place.md) has replaced the matching, and kept the rules for names.

Descriptions, allowed editions, usage and the preview each had their own idea of which folder was which collection. Now
`library/succession.py` decides once, in the review, and the transfer stores the result. Nothing here was timed.

| question | decision | rejected |
|---|---|---|
| When is the match made? | In the review, so that the preview shows it, and a doubt is a question before anything is stored. | After hashing, which is exact but may be hours later. |
| What shows that a file is the same? | Its name, size and exact date, if no other listed content had those. Otherwise up to 15 files of a collection are sought by content. | Dates alone, which a copy loses. Reading everything, which would read a moved archive twice. |
| Which files count? | Those that no other collection had under that name. | All of them, since a bag's forms can outnumber its payload. |
| What happens to a name that another collection has had? | The newcomer is cited as `2~name`, until `--cite-as` hands the name over. | Refusing namesakes, and asking before a name passes, which was the first plan. Archives with a `photos` folder for each year could not publish, and the only answer that lets a renumbering through makes the cited link wrong. |
| Where does the number go? | First. | Last, where a link that has lost its end would be the other collection's. |
| Does a renaming keep the cited name? | Only if the owner says so, since a name may be changed in order to hide it. | Stopping scripts with a question. The link can be revived at any time. |
| Which of 0.2.0's namesakes keeps the name? | None. Its link was already refused as ambiguous. | The first in the list, which need not be the one that was cited. |

A folder whose files have all been replaced in place is still the same collection, without a question. Otherwise every correction
of a collection with one file would ask.

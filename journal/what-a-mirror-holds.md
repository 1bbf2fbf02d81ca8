# What a mirror holds, and what it may say of that

**The problem.** Two sentences cannot be taken back once somebody has acted on them: "you can switch off", and a mirror's deletion. Testers
showed both to be wrong in plain use ([the first](bugs/publisher_may_switch_off_too_soon.md),
[the second](bugs/kept_collection_is_deleted_for_its_next_edition.md)). Each time the code had counted links, where the owner thinks of
collections. The options below were weighed by reading and arithmetic. Only the chosen ones were built.

## An update under a limit

The scene is a kept collection of 6 MB on a disk of 10 MB, to which 100 bytes are added.

| option | most room in use | fetched | outcome |
|---|---|---|---|
| Delete the old copy, then fetch (0.4.0) | 6 MB | 6 MB | Nobody but the publisher has it meanwhile. |
| Never delete it, and copy from it | 12 MB | 100 bytes | It never fits. The old link is unlisted, so the mirror serves nothing of it from then on. |
| Update in place, as `get --update` does | 12 MB | 100 bytes | The draft is a full copy too, and allowed editions need the old folder. |
| **Link the unchanged files first** | 6 MB | 100 bytes | Chosen. The store already adopts whole files that it finds in place. |

The catalogue gives only totals, so the curator hopes that all of the old copy can be reused. The download then has the list of files, reserves
the true difference or is refused, and a refusal makes the curator plan again with that figure. That path existed for catalogues that understate.

A mirror without a limit still copies first and links afterwards, so that its copies appear whole at once.

A wrong first step: a new note in the folder was to tell `prune` of the newest edition. The folder already has that edition's signed pointer,
which also covers folders of earlier releases, so the note was removed.

## Previews under a limit

A publisher is safe only once named mirrors have the previews. A limited mirror kept none, so it could never have made an archive of scans safe.

| option | why not |
|---|---|
| Leave previews out of the verdict if the mirror is limited | The sentence would be false again. |
| Count them as part of their collection | After an upgrade a full mirror would be up to a quarter over its limit, and delete originals for them. |
| Give them only what is left | A mirror fills its disk with scarce collections, so the kept ones would never get theirs. |
| **The same, but hold back free room for the kept ones'** | Chosen. No original is ever deleted for a preview. |

## When nobody has the previews

`mirrored` could have been said after some failed attempts, with a remark. A script reads the event and not the remark, so the mirror waits
instead, names what it lacks, and serves the originals meanwhile. It does the same for a collection that has no seeder.

## How fresh the word is

A report counted for 150 s, so a mirror that had just died still made it safe ([the bug](bugs/dead_mirror_still_makes_it_safe.md)).

| option | why not |
|---|---|
| Report every 20 s | The word is still 50 s old, at three times the idle traffic. |
| Summon the mirrors at each question | No notice replaces another, so a script that asked each minute would put 240 on the catalogue's ring relays, and wake every stranger. |
| **A named mirror stays connected, and the desk calls the roll** | Chosen. A summons is left for a mirror that was just named, or that has been silent, at most twice an hour. |

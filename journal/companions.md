# Companions: describing single files

**The problem.** Readers saw `IMG_0042.tif`. Descriptions of 100,000 files are 15 MB of JSON, so they do not fit a catalogue. A search must
still need no network, no link may change, and a description must be as private as its file.

| design | why not, or why |
|---|---|
| A file of descriptions inside the collection | Each correction would change the collection's link. |
| A companion for each collection | A subscriber would look up and meet a seeder once for each described collection, before its first search. |
| Fetch descriptions when a collection is opened | Nobody could search them. |
| An edition of several files | Every lasting link and every mirror's takedown would wait for megabytes that they do not need. |
| **One companion for an edition, with a part for each collection** | Chosen. It costs one lookup. A part is named by its SHA-256, so a reader fetches only those that have changed, and a takedown only leaves one out. |

Parts are documents of the home's database, at the publisher, at readers and at mirrors alike. So one function fetches them and one serves
them, and a part is deleted in the transaction that stores an edition without it. A mirror's disk policy knows nothing of them. A mirror that
has excluded a file of any described collection serves none, since a companion is served whole.

A publisher keeps two documents for a collection: all that was typed, and what the edition gives out. A file that was excluded or away
thus gets its description back. A row's empty cell changes nothing, as for collections, so a sheet with one column cannot erase the others.

A file matches if it has every word of a search, except for any that its collection's title supplies. Adding the files' words to their
collection's text would be simpler, but a collection of 5,000 items would then match nearly everything.

**Figures,** from `python -m lab.benchmarks.described_files`: 100,000 files in 20 collections, in processor seconds, on a busy machine, once.

| step | cost |
|---|---|
| Import a sheet of 9.5 MB, and sign | 14 s, beside 34 s for first publishing the files |
| The companion | 4.1 MB, of random words |
| Subscribe and index, with all the relays' work | 7.8 s |
| The daemon's search, for 1, 339 and 99,999 files | 0.01, 0.03 and 0.11 s |
| The same without a daemon's index, as `catalogue search` and Python do it | 3.0, 2.8 and 9.9 s |

A command indexes only the lines that contain its words. Most of its time went on removing accents.

**Left.** The filters for creator, decade and licence apply only to collections. The page's dialog for one file does not show
what was said of it before. A description does not follow a renamed file. Asking the daemon's index would make a command's search instant.

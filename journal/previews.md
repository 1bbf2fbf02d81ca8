# Previews

**The problem.** Viewing a 50 MB map took 14 minutes at 512 kbit/s, and began unasked. The aim was a screen of thumbnails within 15 s on
that line, and a legible map within 20 s.

**Where they go.** Previews are [a companion](companions.md), like descriptions, but one for each collection. They are too large for the
home's database, nobody searches them, and one companion for a whole edition would change with every edition. Whatever serves a collection
serves its previews inside the same scope, so they need no verdict of their own from the gate. A reader asks by the collection's link, and a
publisher's home answers from its cache, since a lookup could identify it.

A mirror keeps them apart from its copies. Otherwise a publisher that had lost its cache would keep every mirror from being complete.

**Size against legibility,** for a drawn sheet of 4,700 by 3,550 pixels, dense with names 24 pixels high. Two pieces hold 524 kB.

| side | JPEG 55 | JPEG 35 | JPEG 25 | WebP 50 | WebP 30 |
|---|---|---|---|---|---|
| 2,560 | 1,107 kB | 826 kB | 664 kB | 991 kB | 786 kB |
| 2,048 | 721 kB | 542 kB | 434 kB | 662 kB | 541 kB |

At first only the size gave way, which left 1,600 pixels. Now the quality goes first, and the names can be read at 2,048. WebP saved little.

**Time,** in the simulator, from opening the collection, with a hidden publisher, 12 relays and round trips of 50 to 150 ms. The two lists of files
take the first 4 s. `tests/client/test_previews.py` has the scene.

| redundant requests | 36 thumbnails, in one piece | the map, in two |
|---|---|---|
| for every piece, as in other viewing (3 seeds) | 10.9, 12.3, 13.0 s | 20.3, 21.3, 23.0 s |
| for none (3 seeds) | 13.6, 14.5, 15.4 s | 15.7, 15.8, 16.4 s |
| **for the last piece only** (6 seeds) | 11.0 to 12.4 s | 15.9 to 18.0 s |

The same rule might help all viewing on a slow line. It was not tried there.

**With real processes, both aims were missed.** `python -m lab.benchmarks.slow_line --seed 7501` has the same scene on the yardstick's emulator,
in Chromium. Everything ran on one core, which other work also kept busy, so these few times are upper bounds, and cannot rank the designs.

| | a screen of thumbnails | the map |
|---|---|---|
| **as it is** | 16.7 s, 864 kB received; 18.3 s, 873 kB | 21.5 s, 1,115 kB |
| no redundant requests | 19.4 s, 763 kB | 20.9 s, 1,065 kB |
| the previews' list fetched beside the collection's | 22.3 s, 815 kB | not run |
| both | 15.8 s, 684 kB | 25.5 s, 1,141 kB |

`lab/experiments/earlier_previews.patch` has the alternatives. The collection's own list took 3.9 to 5.6 s. The bytes are the best lead: the
line carries 64 kB a second, so it was busy for most of each wait, with two to three times the size of the pieces. We guessed that redundant
requests were the excess, but they explain only about 100 kB. Next, repeat this on idle cores, and sort what the reader receives by its purpose.

**With three cores to itself, it meets both.** At e26cf4b3, on seed 7407, the thumbnails took 13.2, 11.1 and 12.4 s, and the map 17.9, 18.9 and 18.0 s. The reader received
675-729 kB and 926-1,087 kB, so the excess of bytes remains.

**Left.** A screen whose thumbnails lie in two pieces, or a collection with thousands of pictures and so longer lists, takes longer.
Only a scan's first page has a preview, and a PDF has none. Pictures are decoded one at a time, so a large archive needs several editions
of ten minutes. A mirror fetches a changed collection's previews whole, and one with a disk limit keeps none. A kept preview that rots without
changing its size is not made again.

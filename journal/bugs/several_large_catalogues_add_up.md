# Several large catalogues together took a daemon past 512 MiB

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** A daemon that followed six catalogues, each with 25,000 collections and 800,000 one-character
strings, took 699 MiB. One invitation can name sixteen catalogues. A daemon that mirrored one catalogue of 110,000
collections took 338 MiB, then 631 at its second edition and 814 at its third.

**Cause.** The limits applied to each catalogue, and the memory went to four places.

- The search index, and every subscriber, held whole decoded catalogues, of up to 100 MB each.
- Several jobs decoded editions at the same time, and decoding itself held each entry twice.
- The GNU allocator kept freed buffers of 16 to 30 MB for each thread. That was up to 214 MiB.
- A mirror's tables take about 800 bytes for each listed collection, and nothing limited the number of mirrors.

**Fix.** A daemon keeps no whole catalogue. The index holds the entries, filters and sort keys itself, and what exceeds
24 MiB goes to a private file in the home, which has no name except on Windows. Queries stay in memory. Only one job at a
time holds whole editions, and a mirror keeps only each entry's name, link and size. The daemon has the allocator return
large buffers at once. One home's mirrors may list 120,000 collections in all, and beyond that the longest fails and says
why. The six catalogues now take about 200 MiB, and the mirror 333, 403 and 437.
Subscribing to sixteen of 110,000 collections at once took 290 MiB. On that overloaded machine, four of them had not been
stored within the two minutes that an update waits, and said to try again later.

Each followed catalogue still costs about 40 bytes for each collection that is new in its last edition, and as much again
during a search that matches them all. Counting a catalogue's seeders keeps a record for each of its collections.
Each count first forgets all but the latest 120,000 of those. A mirror that gives way stops seeding, and deletes nothing.

**Test.** The three tests in `tests/cli/test_many_catalogues.py` measure a real daemon.
`tests/daemon/test_indexing.py` has the index on a full disk, during an update and left by an earlier daemon, and the counts;
`test_the_longest_mirror_gives_way_when_they_list_too_many_in_all` has the limit.

**Cost.** Rebuilding the index decodes every catalogue again, and [`search` waits for that](search_waits_for_the_whole_index.md). A large index
needs room in the home, and a search is refused without it. Beyond 20,000 collections, a transfer's title may appear a
moment late. An archive that mirrors more than three catalogues of the largest honest size needs a second home.

**Failed attempts.** Releasing the subscriber's reference to the old edition left the mirror above 700 MiB. With only the
index moved, it took 437 and then 572 MiB. Without the limit on mirrors, five of 140,000 collections took 609 MiB. A limit
on the sum of followed catalogues was rejected, because readers would lose the search of honest ones.

**It came back.** In version 0.2 the mirror's third edition peaked at 475-504 MiB in six runs, and at 522 in another. We blamed
old anthologies that waited for the garbage collector, and were wrong: shrinking and clearing them gave 488-507. Sampling the allocator
showed 70-108 MiB of small freed blocks, which it kept. A job now has them returned before it takes whole editions, and lets go of the
document once it is decoded. Eight runs with both changes gave 421-464 MiB. The document accounts for 16 MiB by its size; neither change ran alone.

# Several large catalogues together take a daemon past 512 MiB

**How it showed.** A daemon that followed six catalogues, each with 25,000 collections and 800,000 one-character
strings, took 699 MiB. One invitation can name sixteen catalogues. A daemon that mirrored one catalogue of 110,000
collections took 338 MiB, then 631 at its second edition and 814 at its third.

**Cause.** The limits apply to each catalogue. The daemon keeps all of them, and their search index, in memory. A
mirror also builds its tables for a new edition while it still holds those of the old one.

**Fix.** Open. The index, and the entries that a search returns, would have to move to the disk.

**Test.** `test_several_costly_catalogues_keep_a_daemon_within_512_mib` and
`test_a_mirror_of_costly_editions_keeps_a_daemon_within_512_mib`, which are expected failures.

**Cost.** None.

**Failed attempts.** Releasing the subscriber's reference to the old edition left the mirror above 700 MiB, and was undone.
A limit on the sum was rejected, because honest catalogues of that size cost nearly
as much, and their readers would lose the search of catalogues that they can search now.

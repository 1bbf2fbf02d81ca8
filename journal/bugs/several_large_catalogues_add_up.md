# Several large catalogues together take a daemon past 512 MiB

**How it showed.** A daemon that followed six catalogues, each with 25,000 collections and 800,000 one-character
strings, took 699 MiB. One invitation can name sixteen catalogues.

**Cause.** The limits apply to each catalogue. The daemon keeps all of them, and their search index, in memory.

**Fix.** Open. The index, and the entries that a search returns, would have to move to the disk.

**Test.** `test_several_costly_catalogues_keep_a_daemon_within_512_mib`, which is an expected failure.

**Cost.** None.

**Failed attempts.** None was built. A limit on the sum was rejected, because honest catalogues of that size cost nearly
as much, and their readers would lose the search of catalogues that they can search now.

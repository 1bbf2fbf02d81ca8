# A stalled download asked the wrong catalogue's seeders

**Found by.** An independent tester of the clients. The leak was known from [the design](../finding-large-archives.md).

**How it showed.** A reader followed two large catalogues that listed one collection, and came by the second one's lasting link. It could not reach that catalogue's fresh
mirror for up to ten minutes. The first catalogue's publisher could also learn what was being read.

**Cause.** A download asked the first stored catalogue that listed its link, even one that the home held only because a lasting link had once been opened.

After that was mended, an exact link still asked the first followed catalogue that listed it, wherever the reader had found the link. Its publisher could thus learn that
a follower reads another archive's link.

**Fix.** Only the catalogue through which a link came is asked. A lasting link, the page's `look` from a catalogue's entry, a gateway and a mirror each note that. The
process stores nothing, because that would be a record of what has been read. So after a restart, the link counts as a bare one. For a large catalogue, `catalogue search`
prints lasting links, since a later `get` cannot tell an exact link from one in a letter.

**Test.** `tests/client/test_asked_catalogues.py`. The followers in `test_large_catalogues.py` now have their links through the catalogue.

**Cost.** A follower who has a bare link waits for that collection's own announcement, as any other reader does. So does a download that a restart has interrupted.

**Rejected.** Noting every link that a search returns would need no new field. But the page lists a catalogue's first entries unasked, and a hostile publisher would put
the links that it watches there.

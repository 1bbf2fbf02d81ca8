# A stalled download asked the wrong catalogue's seeders

**Found by.** An independent tester of the clients. The leak was known from [the design](../finding-large-archives.md).

**How it showed.** A reader followed two large catalogues that listed one collection, and came by the second one's lasting link. It could not reach that catalogue's fresh
mirror for up to ten minutes. The first catalogue's publisher could also learn what was being read.

**Cause.** A download asked the first stored catalogue that listed its link, even one that the home held only because a lasting link had once been opened.

**Fix.** After a lasting link, only that link's catalogue is asked. A catalogue that was only cited is asked about no other link. The process remembers which catalogue
resolved each link, and stores nothing, because that would be a record of what has been read. So after a restart, the link counts as an exact one.

**Open.** For an exact link, the first followed catalogue that lists it is still asked, wherever the reader found the link. Its publisher can thus learn that a follower
reads another archive's link. Asking no catalogue would end that, but break P105: `catalogue search` prints exact links, and a later `get` cannot tell them from those of a
letter. The strict expected failure below and `test_a_follower_gets_a_collection_that_has_not_been_announced` take the same steps, and expect opposite results. A fix
needs searches, the page and mirrors to hand on the catalogue with each link, and a narrower P105. That was not built.

**Test.** `tests/client/test_asked_catalogues.py`, in which `test_a_publisher_does_not_learn_that_a_follower_reads_a_link_from_elsewhere` is the expected failure.

**Cost.** A reader who has only cited a catalogue waits for the announcements of its other collections, as one who does not know it would.

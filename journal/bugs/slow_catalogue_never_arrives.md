# A catalogue that took over two minutes to download never arrived through the page

**Found by.** An independent tester of the clients, on real processes.

**How it showed.** An edition had 6 MB, and the reader had 320 kbit/s. Each `subscribe` failed after 121 s and deleted what it had fetched,
although data was flowing. `catalogue update` allowed only a minute.

**Cause.** The patience was a deadline for the whole update. Each `subscribe`, which the page sends when it opens, also began the update anew.

**Fix.** An update gives up only once none of the edition has arrived for its patience. `subscribe` leaves an update alone that has outlasted
those two minutes, since it must be receiving an edition.

**Test.** `tests/client/test_slow_catalogues.py`.
What is still open is shown by the strict expected failure `test_an_update_gives_up_on_a_seeder_that_only_trickles`.

**Cost.** An update has no fixed limit while a seeder keeps sending, however slowly. One that does give up, or that is less than two minutes
old when the page is opened again, still starts from nothing.

**Failed attempts.** None.

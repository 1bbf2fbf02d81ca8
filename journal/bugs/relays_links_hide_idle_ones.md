# A full link table refused newcomers although it had idle links

**Found by.** An independent check of the promises, which [left it open](../checking-promises.md#a-fourth-check-after-the-renaming).

**How it showed.** A relay with links from 3,000 relays refused 69 links needlessly. In a table of 400, with 300 relays' links and
100 idle ones, a newcomer was refused twice, and its first circuit failed after 22 s.

**Cause.** The search for an idle link examined only the next 128 links, and those could all be protected or in use.

**Fix.** If those have no link that has long been silent and idle, the whole table is searched for one.

**Test.** `test_a_newcomer_replaces_an_idle_link_although_hundreds_of_relays_links_are_older` in `tests/link/test_sources.py`.

**Cost.** Such a search takes up to 2 ms in a full table. After one that finds nothing, there is no other for a second.

**Failed attempts.** Without that pause, choosing a link in a full table took 0.8 to 2.5 ms for each handshake, instead of 0.2 to
0.5 ms, which a flood could have exploited.

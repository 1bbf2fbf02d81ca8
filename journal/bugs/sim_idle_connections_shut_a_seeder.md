# Idle connections shut readers out of a seeder

**Found by.** The independent review of e2e0ed49.

**How it showed.** A stranger held 512 connections with empty requests, and the seeder refused readers of all its
collections. A flood of introductions over open connections, which need no proof of work, delayed readers by 10 to 18 s.

**Cause.** Any request counted as activity, and a downloader with one connection could never be displaced.

**Fix.** A connection is idle unless it is both asking and being served. If none is idle and no downloader has several,
a newcomer displaces the oldest connection of the busiest collection. The same holds, once every 2 s, when the uplink
is crowded. Introductions over connections are rationed for each connection and each collection.

**Test.** `tests/swarm/upload/test_full_seeder.py`.

**Cost.** The readers of a full seeder take turns, and reconnect more often. An introduction beyond the ration is
repeated through the introduction points after 6 s.

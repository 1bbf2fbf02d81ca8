# A seeder could cost a downloader unbounded memory and processor time

**Found by.** The independent review of e2e0ed49.

**How it showed.** In `seeder_swells_downloader_with_requests`, a download grew by 1 MB a second. In
`sim_closed_connections_stay_in_memory`, it kept every closed connection. In `sim_seeder_names_piece_four_million`, one
seeder cost it more than a core.

**Cause.** Nothing limited the unconfirmed requests, the number of messages about holdings, or the numbers in them. An
unfinished parcel remembered every connection on which it had been requested.

**Fix.** A connection is closed at 256 KiB of unconfirmed requests, or when its peer sends more than 30 messages about
holdings a second, after a burst of 512. A set that names a parcel beyond the largest collection is malformed. Closing
a connection removes it from every parcel.

**Test.** `tests/swarm/download/test_costly_seeders.py`.

**Cost.** An honest seeder that finds hundreds of damaged pieces a second may be disconnected for 15 s.

# A hidden share waited for a download that had already been saved

**Found by.** An independent tester of the clients.

**How it showed.** In a network of eight relays, a daemon saved a download from a public seeder, and was then asked for a hidden
share. In four runs of seven, the share took 66 seconds, and said that it would begin when that download ended.

**Cause.** A daemon keeps a finished download's connections for a minute, in case more files are asked for. Their rendezvous points
stayed claimed, so they could not become seeding guards.

**Fix.** If a guard is refused because of a download that has ended, the node closes its idle connections. The claims are still
released only once their circuits have closed.

**Test.** `test_a_share_does_not_wait_for_the_idle_connections_of_a_saved_download`.

**Cost.** The next request for those collections has to connect again. Another process's idle connections still take their minute.

# A staller earned hours on the manifest, and honest seeders started it over and over

**Found by.** The independent review of e2e0ed49.

**How it showed.** Two keys that hung up for a minute then kept the manifest from a connected honest seeder. Without
any attacker, under a limit of 0.25 Mbit/s, two seeders restarted a long manifest for over 1,200 s.

**Cause.** Each turn discarded what the previous one had brought, so turns had to double until one was long enough, and
failing was how a peer earned a long one. A slow second half was enough to start the turns.

**Fix.** Turns start only after a wrong manifest; withheld parts are requested again like any overdue parcel. Each peer
fills its own copy and continues it in its next turn. A turn lasts 8 s, or 40 s for the peer that is on course to
finish first.

**Test.** `tests/swarm/download/test_manifest_turns.py`.

**Cost.** After a wrong manifest, a download holds one partial copy for each peer, up to 144 MiB in all for the largest
manifests.

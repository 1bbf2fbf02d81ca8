# Fast new keys made a slow honest peer start its copy of the manifest over and over

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** After a wrong manifest, a liar connected under a new key every 20 s, and sent nearly a whole copy each
time. With the room for copies scaled down, a slow honest seeder had not finished a manifest of 1.2 MB after 320 s. At full
scale, the attack takes about nine connected keys and a manifest near the largest size.

**Cause.** At the limit on copies, the slowest peer's copy was discarded. No choice of victim would do, because nothing
tells an honest copy from a false one until it is whole, and keys cost nothing.

**Fix.** Copies are filled in order, and a copy that must give way keeps its first unfinished parcel, and the hashes of
the parcels before that. The peer continues from there. If the whole then matches the link, those hashes are right, and
their parcels are fetched again and verified one by one, like pieces.

**Test.** `test_a_slow_peer_finishes_the_manifest_although_fast_new_keys_keep_filling_the_room_for_copies` in
`tests/swarm/download/test_manifest_turns.py`.

**Cost.** Under this attack, most of the manifest is fetched twice. Shrinking a copy hashes up to 16 MiB on the event loop.

# A supply of new keys kept a slow honest seeder from finishing a parcel or a manifest

**Found by.** A developer or a reviewer of the other fixes. Which of them was not recorded.

**How it showed.** After a parcel had failed verification, a hostile seeder connected under a new key every few seconds. An
honest peer that needed more than 5 s for the parcel never finished it. After a wrong manifest, fast peers could send most
of their copies and leave, and a slow honest peer then lost its own copy at the end of every turn.

**Cause.** The peer with the fewest turns went next, which was always a new key. Turns stayed at 5 s while a new key was
waiting, and each handover discarded what the holder had sent. At the limit on copies of the manifest, the slowest peer's
was discarded, and a peer that had left kept its last rate for ever.

**Fix.** Peers take turns with a failed parcel in the order of their waiting. Each peer keeps the copy that it is closest to
finishing, and continues it in its next turn. Copies of the manifest from peers that have left are discarded first.

**Test.** `tests/swarm/download/test_scheduler.py` and `tests/swarm/download/test_manifest_turns.py`.

**Cost.** The copies of failed parcels take up to 16 MiB. A new peer waits 5 s for each connected peer that is ahead of it.

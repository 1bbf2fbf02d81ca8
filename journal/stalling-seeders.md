# Seeders that stall the manifest

## The problem

A manifest has one hash, so a downloader that has put a wrong one together from several peers cannot tell who lied. It
then asks one peer at a time for all of it. That peer used to be drawn at random, and every turn that ran out doubled
the next, whoever had it. On real processes, eight seeders that sent one wrong chunk and then only kept their
connections alive held most readers back from a healthy seeder for over two minutes.

## The options

Only the last of these was built. The others were rejected on paper.

- **Fetch a separate copy from every peer at once.** Stallers would cost no time, but memory would grow with the number
  of peers times the size of the manifest, both of which strangers choose.
- **Give the next turn to the peer that has failed least.** An attacker that keeps announcing new identities would
  always come first, and an honest peer that needs a second, longer turn would never get it.
- **Let peers queue in the order in which they have waited** (`swarm/download/manifest_turns.py`). A turn lasts eight
  seconds, or three if nothing arrives, and a wasted turn doubles only the same peer's next one.

## A wrong guess

The queue seemed enough, until the simulator ran stallers that send one chunk every two seconds. With seed 1, one reader
never reached the turns at all. It had 113 of the manifest's 114 chunks for eighty seconds, until the test gave up: its
connection to the honest seeder had been closed, and every remaining connection led to a staller. So turns also begin
when the second half of a manifest has taken twice as long as the first, and ten seconds more.

    pytest tests/swarm/download/test_liars.py -k spoil

That test gives three readers two minutes against eight stallers. Five of its six cases failed before this change.

## What remains

This was written before [turns at the manifest were bounded](bugs/sim_staller_earns_hours_on_the_manifest.md), and before [withheld
chunks were requested elsewhere](bugs/sim_two_slow_seeders_keep_a_download.md).

Each hostile identity still costs one turn, so the delay grows with their number. A seeder that trickles earns longer
turns for as long as nobody supplies the manifest, so an honest seeder that arrives late may wait for about as long
again. The deadline covers only the manifest. Whether stallers can hold back the last chunks of a piece in the same way
has not been tested.

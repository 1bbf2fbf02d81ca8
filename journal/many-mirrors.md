# Hundreds of mirrors

**The problem.** Every mirror announced its catalogue's pointer in a slot of its own, and bid for it as the publisher does. A topic has 64
slots, so 75 idle mirrors outbid each other on four cores. Each newcomer also read all 64 copies of the same pointer.

    python -m lab.benchmarks.many_mirrors 100 SEED

| option | verdict |
|---|---|
| Mirrors do not announce the pointer | The catalogue could not be found while its publisher is off. |
| They announce without bids, and rotate | A cheap flood hides them, and every rotation is news that each watcher must read. |
| A mirror announces only if it sees few copies | A lookup is never told that a slot has gone. |
| The relay merges slots with equal content | A stranger could own the merged slot, and overwrite it. |
| **A slot whose claim is the hash of its content** | Chosen. Anybody renews it, and nobody can change it. A thousand mirrors take one slot, and their bids under a flood help each other. |

That needs the same ciphertext from everybody, so the nonce is derived from the pointer. It costs one thing: a ring relay can now tell a pointer from a descriptor.

**Copies.** A mirror's collections were origins, which make token bids, and renew every 5 to 15 s in a full topic. They now rotate like any seeder, and bid
as soon as a reader raises the alarm. Turns, as a finished download takes them, would have let a flood hide a lone mirror for minutes.

**A hot pointer.** Above about 270 watchers the topic is hot, and they used to move to 28 further replicas. Announcers follow only while the first four stay hot,
so a watcher could sit at a further replica that had only the old edition. Watchers now visit the usual replicas briefly, each about every 17 s.

**What was measured is little.** In the simulator, twelve mirrors made no bids, and all obeyed a takedown 3 s after `publish`. The test has ten mirrors for seven slots in a hot topic:
they make no bids, and obey within 60 s. Runs of 100 and 300 in the simulator, and of 100 real processes on four shared cores, were starved of processor time, and ended without
a result. Each simulated mirror costs about 15 ms for each second, so a thousand need an hour. The real ones never all said `mirrored`, and whether that was only the machine is not known.

**Not done.** A mirror renews each topic every 30 s however many others do, so a thousand send each ring relay 33 announcements a second for each
common topic. Backing off on a relay's word would let a stranger hide a lone mirror.

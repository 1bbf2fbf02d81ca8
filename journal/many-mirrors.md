# Hundreds of mirrors

**The problem.** Every mirror announced its catalogue's pointer in a slot of its own, and bid for it as the publisher does. A topic has 64
slots, so 75 idle mirrors outbid each other on four cores. Each newcomer also read all 64 copies of the same pointer.

    python -m lab.benchmarks.idle_mirrors 100                  # real processes, on five cores or more
    python -m lab.benchmarks.many_mirrors 1000 --shards 30     # the simulator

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

## Why a hundred real mirrors never finished

The test's machine was full. An idle mirror takes about 1.2% of a core, and costs the relays as much again, because it builds two circuits in
three seconds for its announcements. With the emulator, a hundred need 2.5 cores before they do anything, and each start takes about another processor second.

| a hundred mirrors, 12 relays, on | what happened |
|---|---|
| three cores, two starts a second | 19 said `mirrored`, and then no more. Each relay got 4.7% of a core, stood still for 69% of the time, and refused two circuits in three |
| three cores, one start a second, with the relays running first (seed 7462) | No refusals to speak of, but the mirrors starved: 59 after three minutes |
| the same run, then given a share of eight busy cores | **All 100 within a further minute** |

The first row feeds itself, since a mirror that retries costs twice as much as an idle one, and the system divides the cores equally among all the processes. It does not
show anything about real relays, which share no processor with mirrors. So the benchmark now runs them first. We expected a stuck state in the mirrors, and found none.

## What an idle mirror costs

That run, with two collections, on a machine that other work kept full:

| | measured | target |
|---|---|---|
| processor, p50 and worst | **1.18% and 1.37%** of a core | 1% |
| traffic, both ways | 124 kbit/s | |
| from `publish` until they follow the takedown's edition, p95 and worst | 19 s and 21 s | 60 s |

Half of that time is the bare cost of waking about 40 times a second. Announcements and pings are most of the rest. These six kinds ran side by side
in one network, three mirrors of each, for a minute (seed 7463). `lab/experiments/thrifty_mirrors.py` has the last four.

| design | of a core | kbit/s | verdict |
|---|---|---|---|
| 1af04216 | 1.19-1.27% | 107-122 | |
| **Fewer timers.** A saved download checks itself every 5 s and not every second, a traffic meter without a limit rests, and a session wakes once for a heartbeat | 1.11-1.15% | 104-116 | Chosen. The rows below include it |
| The relay list is polled as on a real network, and not every 3 s | 1.03-1.08% | 105-116 | No design: this is what a volunteer pays |
| Announcing half as often | 0.91-0.94% | 77-80 | Refused. A restarted ring relay calls itself whole after 45 s, so a quorum could miss an edition that only mirrors announce. A mirror would also hear of a flood twice as late |
| One set of introduction points for all collections | 1.01-1.13% | 86-112 | Refused. It shows readers which collections have one seeder, and does not reach the target |
| The last three together | 0.75-0.80% | 56-63 | |

So the target can be bought, but only with a weaker promise. A mirror of more than six collections already announces each less often, within the same total rate, so
the slower pace would have flattered this benchmark and spared no real mirror. Before the first change, one of 300 collections took 5.1% while it was still making its first announcements, and its
300 checks a second were most of its wake-ups.

**Not done.** A mirror renews each topic every 30 s however many others do, so a thousand send each ring relay 33 announcements a second for each
common topic. Backing off on a relay's word would let a stranger hide a lone mirror. Each collection's `Seeding` also still looks at its offer every 5 s.

## A thousand, in the simulator

One process cannot do it. Its first 400 mirrors took 685 processor seconds, each became whole about ten seconds after it started, and the rest would have taken two hours.
The benchmark now runs in shards: one of them drives the publisher, and the others keep its pace.
That has run to its end only with eight mirrors in two shards, which made no bids and obeyed in 2 s. A run of 300 got an eighth of a core, and was stopped.
**The thousand are not measured.**

## The first scenes of the two faults

The scene of a busy gateway that shut out one collection holds. The scene of 75 mirrors that outbid each other **could not be set, twice:** some mirror did not say `mirrored`
within 200 s, on two and then three cores that were shared at a load of 200 to 500. That looks like the starvation above, but the scene keeps no logs, so it is not shown.
It needs four idle cores. Bids would have shown in the hundred's processor time, none of which exceeded 1.4%, but were not counted there.

# Keeping a real seeder findable

**The problem.** Whoever has a link can announce fake seeders for it, and can send a real one introductions. An attacker
with ten cores must not keep a newcomer from a real seeder for more than a minute. The results are in the [threat
model](../docs/threat-model.md#floods); this is how we got there.

    python -m lab.rigs.floods SEEDS [ATTACK ...]
    python -m tests.attackers.flooded_relay SEED [FLOOD ...]

## Why a fixed proof of work cannot do it

A seeder of 1,000 collections can spend a few milliseconds on each announcement. At that price ten cores make thousands
a second, and can save them up for days. So the fixed price (16 hashes) only keeps junk from being free. The rest is an
auction that costs nothing until somebody attacks:

- A topic has 64 slots, and the lowest bid gives way. Ten cores have to defend 256 slots at four relays, and the seeder
  needs four.
- Bids include a salt that lapses within two minutes, so nothing can be saved up.
- A seeder bids only when a downloader raises the alarm ([why](honest-crowds.md)).
- The hash is scrypt (87 us a try here), so that an attacker gains little by writing C.

Slots that nobody bids for take turns. Our first rule kept the oldest, which would have hidden every seeder of a large
swarm after the first 96. Only four stay now, and that alone defeats an attacker who comes late.

## What the attackers found

| attack | before | cause | change |
|---|---|---|---|
| silent fakes in every slot | never saved within 120 s, 4 seeds of 4 | the seeder won its slots, but a download invited a dozen of 192 peers at a time, and went back to those that had failed | `swarm/download/stall_recovery.py`: while nothing arrives, try 80 at a time, each in turn |
| a replica that invents descriptors | 1 seed of 4 never | the same | the same |
| fakes that greet and send nothing | 36, 50, 97 s and never; with stall recovery, 1 of 4 never | the real seeder was reached, but fakes held all the requests | connections that have delivered get work first, and each new one gets a trial |
| introductions with high bids, at just the introduction circuit's rate | no connection after 24 s, when we stopped looking | the queue was never full, so the newcomer was "accepted", waited behind every bid and never learned to bid | every reply carries the price |
| requests at half a relay's downlink | download at 8-10% of its speed, and no new one in 30 s | each answer is a new flow queue, and new flow queues go ahead of bulk; ten addresses were allowed 400 a second | sources share a number of handshakes in proportion to the uplink |
| the same, as introductions | 44% in one seed of three, after that fix | the sources were counted only every 3 s, and 1,800 requests got in first | they count from half a second of debt |
| repeats of requests already admitted | download at 9% | every repeat was answered | copies after the second share a ration |
| 400 readers polling a full topic | download at 13% | each reader had a circuit's fair share | all pages together get 100 cells a second |
| crowding one relay with rendezvous circuits | the seeder used it as guard for 0 of 30 circuits, instead of a third | it spread its circuits by how many it had through each relay, rendezvous circuits included. That is a test for "is this your guard?" | a seeder does not count third hops |

The first row was no attack at first. Three of 250 downloads in `lab/rigs/one_relay.py` never finished, because five to
seven honest peers had left and were still announced.

Two more came from reading. One ring relay could quote any price and keep a seeder's core busy; now two have to agree.
And an introduction circuit that said "busy" extended an invitation's timeout fourfold, which would have slowed stall
recovery by as much.

## Attackers that were wrong

- The first fakes all called themselves public, so rendezvous points on the `download` side suited only the real, hidden
  seeder. It was found in 18 s, and the defence looked sound. With half of the fakes hidden, it was never found.
- The first flood of requests repeated each unanswered CREATE for eight seconds, and so sent far more than half the
  victim's downlink. It left the download 0%, and 8-10% after the first fix. It now sends each CREATE twice, and repeats
  are a flood of their own, at the stated rate.
- Speed under a flood was first compared with the seconds before it. The download was still speeding up then, so some
  floods seemed to help, by up to 23%. It is now compared with the same seconds of a run without the flood.
- The search for addresses in plaintext raised the alarm in two of 40 worlds. The simulator's addresses are 10.n.0.1,
  and the last two bytes of a hash followed by a count of 1 spell one; a directory message with such a hash was sent 14
  and 19 times. Users now get addresses without small bytes, the threshold is unchanged, and all 40 worlds were run
  again.

**These three changes were checked by somebody who did not make them.** The search still fails when guards pass on a
user's packed address. Each flood arrives at 98-104% of the stated rate, and the test still fails without the ration of
handshakes (12%) or of repeats (2%). The new baseline, however, was not always the stricter: with seed 1 the download
had since become faster before the flood than in the later seconds (12.6 against 11.0 MB). The test now takes whichever
is higher.

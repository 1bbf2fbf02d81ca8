# Fuzzing

**The problem.** Random bytes die at the first tag, so they test only the cipher. The attacker who matters holds valid
keys.

So an input is read as a *script* of an attacker's choices (`tests/fuzz/script.py`): which move comes next, whether a
field is honest, nearly honest or extreme, where to damage a genuine message, how long to wait. The harness then seals
and signs whatever results. Atheris steers by the coverage of `lanternfish` alone. Proofs of work are replaced by their
scores, and in `seeder` and `downloader` circuits are stand-ins; the rest is the production code.

    python -m tests.fuzz [TARGET ...] --seconds 300 [--keep]

These are the sums of runs of 10 to 360 s on one day, during which both the code and the harness changed. Edges are
those of the last run.

| target | what it attacks | inputs | edges |
|---|---|---|---|
| `archive-formats` | decoders | 4,648,938 | 35 |
| `directory-formats` | decoders | 1,957,935 | 210 |
| `link-formats` | decoders | 1,393,056 | 43 |
| `manifest` | decoders | 4,689,914 | 148 |
| `onion-formats` | decoders | 840,884 | 61 |
| `rendezvous-formats` | decoders | 7,147,957 | 29 |
| `replay-window` | decoders | 1,452,599 | 21 |
| `swarm-formats` | decoders | 1,853,374 | 29 |
| `texts` | decoders | 1,571,186 | 83 |
| `transport-formats` | decoders | 6,606,306 | 12 |
| `link` | a relay's links: any cell, replays, new keys, new addresses, overload | 47,711 | 956 |
| `relay` | a whole relay: circuits through it, its services, a hostile authority | 70,092 | 1,373 |
| `directory` | a whole authority: relays that knock, and colleagues' signed gossip | 37,780 | 1,369 |
| `circuit` | a user's circuits and list, when every hop is hostile | 59,982 | 1,090 |
| `ring` | announcements, introduction circuits and rendezvous circuits, with tiny limits | 946,024 | 230 |
| `transport` | a sender and a receiver | 191,149 | 493 |
| `seeder` | a seeder: introductions, requests, acknowledgements, receipts | 92,905 | 1,290 |
| `downloader` | a download: pages, greetings, news and chunks, down to the saved bytes | 43,420 | 2,097 |
| all | | 33,651,212 | |

The total flatters: 32,162,149 inputs went to decoders, most of which have no new edge to give after a few seconds. The
state machines had 1,489,063, of up to 80 moves each, and the larger ones were still finding edges. They are where more
time should go.

## What it found

- **One announcement could crash a relay whose store was full.** Topics take turns to give up a slot. When the turn fell
  to the newcomer's own topic, and that held only its four protected slots or fewer, there was nothing to choose from.
  Anybody can fill a store, at 16 hashes a slot. Random scripts found it in the first second, because `ring` has limits
  of 3 to 7 where a relay has thousands.
- A sealed announcement of under eight bytes raised the wrong exception. No page can carry one.

It also signed a seeder's descriptor by itself, with zeros for both key and signature. Anybody can sign for a key of
small order, which is no more than they can do with a key of their own, so this stays allowed. Three other runs ended on
mistakes in the harness.

## What it does not reach

A script is too short to fill a table of the real size, so memory under floods is left to `tests/attackers` and
`tests/promises`. Nor does it grow a large input: the manifests that [weighed too much](manifests.md) were found by
reading. BagIt folders, the local API and the files in a home are not fuzzed, since no stranger writes them.

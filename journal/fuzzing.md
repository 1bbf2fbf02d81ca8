# Fuzzing

**The problem.** Random bytes die at the first tag, so they test only the cipher. The attacker who matters holds valid keys.

So an input is read as a *script* of an attacker's choices (`tests/fuzz/script.py`): which move comes next, whether a field is honest,
nearly honest or extreme, where to damage a genuine message, how long to wait. The harness then seals and signs whatever results. Atheris
steers by the coverage of `lanternfish` alone. Proofs of work are replaced by their scores, and in `seeder` and `downloader` circuits
are stand-ins; the rest is the production code.

    python -m tests.fuzz [TARGET ...] --seconds 300 [--keep]

These are the sums of runs of 10 to 600 s on one day, during which both the code and the harness changed. Edges are those of the last run.

| target | what it attacks | inputs | edges |
|---|---|---|---|
| `archive-formats` | decoders | 3,243,395 | 35 |
| `directory-formats` | decoders | 699,615 | 210 |
| `link-formats` | decoders | 938,896 | 43 |
| `manifest` | decoders | 4,592,769 | 148 |
| `onion-formats` | decoders | 342,314 | 61 |
| `rendezvous-formats` | decoders | 4,581,481 | 29 |
| `replay-window` | decoders | 944,080 | 21 |
| `swarm-formats` | decoders | 1,091,646 | 29 |
| `texts` | decoders | 904,915 | 83 |
| `transport-formats` | decoders | 4,367,428 | 14 |
| `link` | a relay's links: any cell, replays, new keys, new addresses, overload | 35,566 | 921 |
| `relay` | a whole relay: circuits through it, its services, a hostile directory | 47,288 | 1,362 |
| `directory` | a whole directory: relays that knock, and colleagues' signed gossip | 27,168 | 1,344 |
| `circuit` | a user's circuits and list, when every hop is hostile | 41,790 | 1,087 |
| `ring` | announcements, mailboxes and meetings, with tiny limits | 518,309 | 230 |
| `transport` | a sender and a receiver | 126,679 | 492 |
| `seeder` | a seeder: introductions, requests, acknowledgements, receipts | 63,279 | 1,252 |
| `downloader` | a download: pages, greetings, news and chunks, down to the saved bytes | 28,880 | 2,080 |
| all | | 22,595,498 | |

The total flatters: 21,706,539 inputs went to decoders, most of which have no new edge to give after a few seconds. The state machines had
888,959, of up to 80 moves each, and the larger ones were still finding edges. They are where more time should go.

## What it found

- **One announcement could crash a relay whose store was full.** Topics take turns to give up a slot. When the turn fell to the newcomer's
  own topic, and that held only its four protected slots or fewer, there was nothing to choose from. Anybody can fill a store, at 16
  hashes a slot. Random scripts found it in the first second, because `ring` has limits of 3 to 7 where a relay has thousands.
- A sealed announcement of under eight bytes raised the wrong exception. No page can carry one.

It also signed a seeder's record by itself, with zeros for both key and signature. Anybody can sign for a key of small order, which is
no more than they can do with a key of their own, so this stays allowed. Three other runs ended on mistakes in the harness.

## What it does not reach

A script is too short to fill a table of the real size, so memory under floods is left to `tests/attackers` and `tests/promises`. Nor does
it grow a large input: the manifests that [weighed too much](manifests.md) were found by reading. BagIt folders, the local API and the
files in a home are not fuzzed, since no stranger writes them.

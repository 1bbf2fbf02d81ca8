# What stands between the source and 55,000 lines?

The aim was about 55,000 lines with every feature kept, reached by deleting mechanisms. It was missed by
16,200 lines.

## Lines by package

These are physical lines, from `git grep -c '' -- 'src/*.py'`. The last column is a design review's estimate of what
the features of 3331745e need, without any of those of 0.2.

| packages | at 3331745e | 0.2 | estimate |
|---|---|---|---|
| `library` 7,998, `client` 6,663 | 11,800 | 14,661 | 8,900 |
| `archive` 4,171, `store` 4,985 | 8,116 | 9,156 | 6,700 |
| `cli` 4,292, `daemon` 3,996 | 7,061 | 8,288 | 5,900 |
| `onion` 1,422, `relay` 1,453, `runtime` 3,650, `host` 834 | 6,119 | 7,359 | 5,100 |
| `swarm` | 5,747 | 6,614 | 4,500 |
| `directory` | 7,573 | 8,124 | 6,500 |
| `link` 4,214, `transport` 1,701 | 5,224 | 5,915 | 4,400 |
| `rendezvous` | 4,247 | 4,900 | 3,700 |
| The others | 4,626 | 6,221 | 4,600 |
| **Total** | **60,513** | **71,238** | **50,300** |

If every estimate came true, and the 10,700 newer lines stayed, 61,000 would remain. So we know of no way to
55,000 that keeps every feature.

## What did not help

- **Deleting what served earlier builds** saved about 20 lines, once the first such pass had been made. Nearly all the
  remaining mentions of earlier releases read stored data, which must still open.
- **Looking for copies.** A search for runs of six equal or like lines found 87 pairs in `src`, and 7 in `lab`. Nearly all
  were lists of parameters, fields or constants. Shorter runs showed one repeated function in `src`. That and two in `lab`
  are now written once.
- **Splitting classes by their jobs added about 480 lines,** of imports, constructors and protocols. It was done for the
  reader, and so that the linter can forbid circles of imports. Two seeded simulations sent the same 812,376 datagrams,
  byte for byte, before and after the first two splits.

| file | before | after | what left it |
|---|---|---|---|
| `directory/client/client.py` | 645 | 240 | the rounds of requests, their sources, and the signs of blocked UDP |
| `rendezvous/client/lookup.py` | 612 | 466 | the table of descriptors, and the search for seeders |
| `client/client.py` | 691 | 605 | the order of downloads, the choice of sides, and storing requests |
| `client/tasks/download.py` | 656 | 515 | claiming the destination, and reading for playback |

Two guesses were wrong. `forget_signer` looked like a remnant, but a download with a full table of peers needs it, to hear
again of a seeder that it had no room for. And the launchers of real networks had little in common. The three storms now
share `tests/promises/launcher.py`, which saved no lines. `lab/rack.py` stays apart: it forks nodes from one process so that
they share memory, and starts no commands.

## What is left

| step | size | why it is not done |
|---|---|---|
| One process runs a home's node | Part of 437 lines, in `cli/work.py`, `runtime/other_commands.py` and `onion/relay_claims.py` | A takeover needs new code, and a test of the fifth promise. See [the outline](upgrades.md#not-done-one-process-for-a-homes-node) |
| One owner of "saved", and one conversion of old records | Most of the estimate's 2,900 in `library` and `client` | It changes stored data |
| Coroutines for fetching, publishing, testing, looking up and announcing | Most of its 1,600 in `directory` and `rendezvous` | It changes the order of events, so equal datagrams could not check it |
| A redesign of repairs and restores | Its 1,400 in `archive` and `store` | Not designed |
| Relays defer every ANNOUNCE, LOOK_UP and LISTEN | About 10 lines | The floods, the sieges and the replayed CREATE's control all send the form that is not deferred. Confirming would change their loads |

# What a cell costs

**The target** was 250 Mbit/s on `sprint.json`, with the three relays using at most 54 processor seconds a gigabyte:
about 21 us a cell.

    yardstick/judge.py run yardstick/workloads/sprint.json

The baseline (b966598) and a later commit, alternately, on an otherwise idle 32-core AMD EPYC virtual machine. Every run
is shown, as Mbit/s / seconds a gigabyte. Each row had a fresh machine.

| later commit | baseline | later |
|---|---|---|
| 1ece270, with a second network running beside it | 218 / 71.2, 191 / 75.6, 183 / 81.0 | 231 / 61.0, 218 / 63.9, 221 / 64.1 |
| b7bfd57 | 215 / 73.4, 253 / 64.5, 243 / 67.2 | 267 / 54.6, 286 / 51.9, 300 / 47.8 |
| **899ff6e** | 207 / 79.5, 260 / 65.7, 219 / 78.6 | **286 / 46.3, 299 / 46.1, 257 / 49.9** |
| 9eb2baa, which reads every piece back before `saved` | 217 / 73.2, 209 / 80.4, 217 / 74.4 | 247 / 46.4, 223 / 50.8, 237 / 46.9 |

An earlier attempt timed 625c318, whose downloads crashed. Its baseline runs, also beside a second network, gave 202 /
71.5, 155 / 93.6 and 171 / 89.9.

899ff6e met the target on this machine, and the last row's goodput does not. There is little slack, and the machine
matters more than our changes did. On a Xeon, the first working version gave 329 / 45.7, and later ones 263-331 / 32-47
(212 / 34.5 beside the test suite).

## Where the time went

**Waking up.** We had expected cryptography. AES-GCM takes 0.6 us a cell, and a relay's whole path 7 us in a tight loop.
But each wake-up costs about 100 us, mostly cold caches, and at 20 Mbit/s a relay woke for nearly every cell. So the
loop now rests between turns: 5 ms at low rates, 2 ms at a few thousand cells a second, and 4 ms above 15,000. An idle
node never rests. On a 60 MB version of `single-hidden.json` (the second network in the first row), the relays went from
718, 775 and 843 seconds a gigabyte to 395, 377 and 438. The download took 40.3-41.0 s before and 41.0-41.8 s after;
other changes lie between those commits too.

| change | measured alone |
|---|---|
| one `sendmsg` for a neighbour's cells (UDP segmentation) | 3.9 to 2.4 us a cell |
| fewer calls and enum look-ups in `link` | a relay's path, 7.8 to 7.0 us |
| a replay window that cells in order do not touch | 1.41 to 0.99 us for each layer opened |

**The downloader is the limit,** at about 30 us a cell for five layers, hashing and the disk. Its profile is flat.

## Tried or left

- Checking pieces on the loop, to avoid handing the interpreter lock about: 275 against 263 Mbit/s, within the noise.
  Not kept.
- Receive offload: the emulator's devices never coalesce, so we could not measure it, and did not add it.
- A native module: nothing in these profiles called for one. [Thinner flows](thin-flows.md) later did.
- `sprint.json` once fell to 121 Mbit/s with every processor idle. A feed that finished its work between two reviews was
  never measured, so it got one piece a tenth of a second for ever. The slower workloads could not show that; now a test
  does.

# Making a byte cheaper

**The problem.** At the target's peak the relays are full, so a download's speed is their capacity divided by what a
byte costs them. With headers, acknowledgements and 3% loss on each link, they send 6.3 bytes for each one from a hidden
seeder, and 3.7 for each from a public one. `yardstick/workloads/peak.json` is a hundredth of that peak. At 79e9ced it
took 3.3 to 3.9 times the ideal time (p95, three seeds), at 6.9 relayed bytes for each verified one. A fluid model of
the same arrivals, which wastes nothing and knows nothing of paths, still took 2.0. Tuning cannot get below that.

**The options.** All these figures are from models, and are best cases.

| | p95 on `peak` | relayed bytes | capacity gained | what it costs | |
|---|---|---|---|---|---|
| Waste nothing, and prefer public seeders | 1.9 | 5.2 | 1.3 times | Nothing | built |
| Archives mirror the most wanted in public | 1.5, with a second archive | 4.5 | 1.2-1.3 times at the target | 7-10 Gbit/s of their own lines | [built](mirrors.md) |
| No middle on the downloader's side | 1.6 | 4.5 | 1.26 times, on rare collections too | The seeder learns a neighbour of the reader's guard | [measured, and refused](downloader-paths.md) |
| No middle on the seeder's side | the same | the same | the same | A peer with one relay finds the seeder's guards at once | refused |
| The last hop caches what passes, encrypted | 1.3-1.5 | 3.9-4.5 | 1.1-1.4 times at the target | See below | refused |

Mirrors work because demand is so uneven: of 10,000 collections, the first 230 fill about a terabyte and make up 38-61%
of the bytes (Zipf 0.8 to 1.0). They are useless alone, though. Before downloads preferred public seeders, a second
public archive (`peak-mirrored.json`) left the p95 at 3.3 and the cost at 6.8.

## Caches looked best, and were our wrong guess

A cached copy crosses three relays, and nobody's circuit gets shorter. But `peak` flatters them: 88% of its bytes are
repeats, and a gigabyte on each relay holds its catalogue forty times. At the target the same disks hold 7% of it.
Simulated there, with 5% of the relays wiped each hour:

| | bytes that hit | capacity gained | GB that a relay writes daily |
|---|---|---|---|
| 1 GB each, dropping the least recently used | 26-63% | 1.12-1.36 | 11-22, and up to 113 on the largest |
| 1 GB each, keeping only what is asked for twice | 31-65% | 1.15-1.37 | about 2 |
| 20 GB on a tenth of the relays | 44-72% | 1.22-1.43 | 18-28 |

That is hardly more than mirrors give. We ran no attack, but reasoning finds four faults:

- A cache answers faster for what it has, so anybody with a link could learn what has been read, and when.
- The collection would decide a circuit's last hop. A guard that can infer the last hop would know what its client
  reads.
- The links of popular works are no secret, so encryption protects no volunteer. They could be listed as holding a work,
  or have one put on them.
- For a crowd to share one fill, the last hop must repair losses, and a relay that retransmits lets one circuit delay
  others.

A mirror has none of these. Its operator has chosen the catalogue, and has chosen to be known.

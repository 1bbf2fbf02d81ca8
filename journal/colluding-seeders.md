# What colluding seeders learn of a reader

The threat model had three leaks that were reasoned, and never measured. It promises to hide none of them.

## One reader of two seeders

Four readers with equal lines fetch two collections each. The two seeders watch for 40 s, and pair up their readers. The table counts the right pairs among 16, from four
seeds in the simulator. Guessing gives 4.

    python -m tests.attackers.side_channels.colluding_seeders full --seeds 4

| the readers' lines | by the queue in acknowledgements | by the rate | by pauses in acknowledgements |
|---|---|---|---|
| `full`: 2 Mbit/s | 16 | 14 | 16 |
| `roomy`: 100 Mbit/s | 7 | 4 | 4 |
| `stream`: 100 Mbit/s, with stalls of 0.2 s after 2% of the datagrams to a guard | 2 | 5 | 4 |

**Nothing was changed.** Taking the queue out of acknowledgements would cost [what it buys](downlink.md), and leave the other two columns. Only a rate that does not
depend on the reader's other downloads would hide them.

The last row only models TCP, by dropping what a stream would hold up. It sums each download's connections. An attack on single connections, or on a real stream, may do better.

## A packing as a mark of its release

Twenty-one pieces, of this project's text and of the lab's packable samples, were packed by release 0.2.0 and by the present code with backports.zstd 1.9.0, and by the
present code with backports.zstd 1.0.0. Those two have Zstandard 1.6.0 and 1.5.7. All three gave the same bytes. So no mark was found, but a later release of either can bring one.

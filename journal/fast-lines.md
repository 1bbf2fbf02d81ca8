# Fast lines

**The problem.** One download stopped at about 330 Mbit/s on ten cores, and one public seeder at 210. The processor limited
both: [the event loop, and the threads that share the interpreter's lock with it](one-fast-download.md).

**Decision.** Keep one process, and make each cell cheaper.

| change | where |
|---|---|
| A fast user segments, for the neighbours that a trial shows to receive segments | `link/encrypted/segment_trials.py` |
| A busy seeder asks for ten acknowledgements a second on each connection | `transport/sender.py` |
| A busy user takes 16 cells from a source at a time | `link/scheduling/uplink.py` |
| A chunk's whole path is compiled, and it is cut only as it is sent | `chunk_supply.py`, `chunk_intake.py` |
| Freed buffers of a cell's size are reused | `runtime/_free_list.c` |
| Threads keep the interpreter's lock for 1 ms, not 0.2 | `runtime/interpreter_lock.py` |
| A busy downloader verifies plain parcels on its loop | `swarm/download/fetch.py` |
| The first search for a fast uplink's rate doubles twice as often | `link/lines/line.py` |

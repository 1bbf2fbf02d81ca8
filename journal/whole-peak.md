# The whole peak on real machines

## The questions

A tenth of the network at its real speeds moves about 9 Gbit/s through 4,300 processes, which needs about 120 cores. One
machine of 32 cannot run it, and the simulator has no processors, sockets or disks.

1. **A tenth.** Is the p95 at most 2.0 times the ideal when relays of real speeds are full? After a disaster, is goodput
   back at 90% of what the survivors can carry within 60 s? How many cores does the whole need?
2. **The whole.** Do the directories, the ring, the hottest seeders and the fastest guards hold when all 3,000 relays
   carry their real load?

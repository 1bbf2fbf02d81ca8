# A quarter of the peak loses a third of itself

## The question

Do the directories, the ring, admission and the hottest seeders hold in a large network that loses a third of itself? One machine cannot
say. It has room for 30 relays at real speeds, of which every user knows nearly all, and its disks never lose unsynced writes.
[The last attempt](whole-peak.md#the-disaster) left a record of only the first minute after the faults, so recovery has never been seen to its end.

The whole peak needs 3,200 cores, and a quarter is the most that can be had for long enough. It has 750 relays, 10,000 users and 2,500 downloads, on
100 machines of 8 cores. At 300 s, when the relays are full:

| machines | what happens | share of the relays' capacity |
|---|---|---|
| 30, with one of the three directories | destroyed | 30.2% |
| 10 | lose their power, and start again after 30 s | 10.1% |
| 10 | cut off from the others for 60 s | 9.8% |

The targets were set beforehand. Every download with a live source finishes, and equals its original. No verified byte on a surviving disk is lost.
Goodput is back at 90% of what the survivors can carry within 60 s. With the outages in the ideal, p95 is at most 2.3.

**A smaller question comes first,** since the quarter can run only once: does `lab machine` come back after a real power cut, which drops unsynced writes?
Ten machines of one core answer that in five minutes.

**So does another,** which the simulator raised. After the loss of half the relays, its downloads gave up many of their new connections, and took over a minute to get them back.
How much that costs depended on the relays' speed, and real speeds need a twentieth of the peak. So two twentieths, with and without the cure, meet the same disaster
at 180 s, on 40 machines for ten minutes.

**A last question** came from the quarter's first minutes: does any of three further designs bring recovery within 60 s? Each needs real speeds too, so each meets the
twentieth's disaster beside an unchanged one, on 80 machines for ten minutes.

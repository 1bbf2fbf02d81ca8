# A twentieth of the peak

## The question

Do the gains that the judge showed hold at real speeds and sizes? These are turns at the guards, redrawn free hops, the shaper's
catch-up, trains and the new number of connections. One machine cannot say. `peak` fills 32 cores with 30 relays, and its
downloads end within minutes, before relays' use has begun to fall. A twentieth of the network is the smallest that has 500
downloads, and so a steady p95. It needs 160 cores for half an hour.

fc2e646a gave 1.80 / 2.33 on seed 1, with relays 82% busy. The target is 1.55 / 2.0, a worst ratio of 4, and 92%.
